"""The checker in tests/wire judges from a packet capture alone. See tests/wire/README.md."""
import json
import pickle
import struct
import subprocess
import sys
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import pytest
import xxhash

sys.path.append(str(Path(__file__).resolve().parents[2] / "wire"))
import doctoring  # noqa: E402
import second_copies  # noqa: E402
from by_hand import design  # noqa: E402
from decode import FLOODED, Advert, Alarm, Decoder, Direction, Graded, Repair, Silence  # noqa: E402
from decode import on_steady_clock  # noqa: E402
from judge_control import ControlJudge  # noqa: E402
from judge_packets import Journey, PacketJudge, awaited_owners, mended_but_graded  # noqa: E402
from judge_packets import was_taken_back_unsent  # noqa: E402
from merge import gaps_told, played_events, troubles, unplanned_stalls  # noqa: E402
from obstacle import Obstacle  # noqa: E402
from restarts import AT_THE_END, MOVING, SHARED, Restarts  # noqa: E402
from truth import COVER, Timeline  # noqa: E402
from witness import LAYOUT, WITNESS_PORT, Witness  # noqa: E402

pytestmark = [pytest.mark.root, pytest.mark.big]  # seven networks, recorded once for all these tests

RUNS = {"mixed": ["run.py"], "stale": ["run.py", "--ordeal", "stale", "--pps", "3000"],
        "lab": ["run.py", "--lab"], "looping_lab": ["run.py", "--lab", "--no-trail-rule"],
        "restarts": ["run.py", "--ordeal", "restarts", "--pps", "2000", "--tun", "--ipv6"],
        "links": ["run.py", "--ordeal", "links", "--routers", "16", "--pps", "4000"],
        "hosts": ["rehearse.py", "--waves", "1", "--reorder", "10"]}
PROMISES = ("no_revisit", "exact_path", "recovery", "spreading", "restart")


@pytest.fixture(scope="module")
def runs(repository, bin_dir, tmp_path_factory, alone_on_calm_host):
    """All at once, each in network namespaces of its own."""
    folder = tmp_path_factory.mktemp("wire")
    with alone_on_calm_host():
        processes = {name: subprocess.Popen([sys.executable, repository / "tests/wire" / script,
                                             folder / name, "--programs", bin_dir, *options],
                                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
                     for name, (script, *options) in RUNS.items()}
        finished = {name: SimpleNamespace(output=process.communicate()[0], code=process.returncode,
                                          folder=folder / name)
                    for name, process in processes.items()}
    yield finished
    for capture in folder.rglob("wire.pcap"):
        capture.unlink()


def reports(run):
    return [json.loads((run.folder / name).read_text()) for name in ("report.json", "lab-report.json")]


def broken(report):
    return {name for name in PROMISES if report["promises"][name]["violations"]}


@pytest.mark.parametrize("name", ["mixed", "stale", "lab", "restarts", "links", "hosts"])
def test_every_promise_holds_on_the_wire(runs, name):
    assert runs[name].code == 0, runs[name].output


def test_both_checkers_agree_on_one_run(runs):
    wire, lab = reports(runs["lab"])
    assert broken(wire) == broken(lab) == set()
    assert wire["packets"]["sent"] == lab["packets"]["sent"]
    # The two read their clocks at different places, and only the lab sees a stamp that never left its router.
    for count in ("delivered", "stamped"):
        assert wire["packets"][count] == pytest.approx(lab["packets"][count], rel=0.001)


def test_both_checkers_see_loops_without_the_trail_rule(runs):
    wire, lab = reports(runs["looping_lab"])
    assert runs["looping_lab"].code == 1
    assert broken(wire) - {"recovery"} == broken(lab) - {"recovery"} == {"no_revisit"}
    # Such routers also loop at a false alarm. Only what those loops cost may break recovery.
    dropped = Counter({reason: count["stable"] for reason, count in lab["drops"].items()})
    looped = (dropped["trail"] + dropped["hop_limit"]) * bool(lab["false_cost_outs"])
    assert "recovery" not in broken(lab) or dropped.total() == looped > 0
    assert "recovery" not in broken(wire) or wire["packets"]["due but lost"] <= looped


def test_packets_are_downgraded_for_every_reason(runs):
    counts = json.loads((runs["stale"].folder / "report.json").read_text())["packets"]
    for kind in ("packets marked off_path", "packets marked port_down", "packets marked revisit",
                 "packets left for the egress to mark wrong_hash", "probes marked by the egress wrong_hash",
                 "probes marked malformed_id", "probes marked wrong_hash", "completed"):
        assert counts.get(kind, 0) > 50, counts


def test_skewed_clocks_and_outside_faults_are_found_from_the_witnesses(runs):
    hosts = json.loads((runs["hosts"].folder / "records/report.json").read_text())["hosts"]
    found = {what: float(time) for time, what in (line.split(" ", 1) for line in hosts["found"])}
    assert found["host_down 4"] == pytest.approx(12, abs=0.5)
    assert found["joined (0, 3)"] - found["severed (0, 3)"] == pytest.approx(10, abs=0.5)
    assert "severed (3, 0)" not in found
    assert {round(offset, 1) for offset in hosts["clock_offsets_s"]} == {0, 0.1, 0.2, 0.3, 0.4}
    assert len(hosts["recorded_s"]["4"]) == 1  # the replaced host's first record is lost


def test_a_clock_that_is_set_back_moves_no_packet():
    def witness(serial, time, zero):
        place = b"host", WITNESS_PORT
        return zero + time, 64, place, place, LAYOUT.pack(0, 7, serial, 0, False, 0, 0, time, zero)

    def packet(wall):
        return wall, 64, (b"host", 1), (b"host", 2), b""

    capture = [witness(1, 1.00, 5000), packet(5001.002), packet(1401.007), witness(2, 1.01, 1400)]
    assert [time for time, *_ in on_steady_clock(capture, 7)] == pytest.approx([1, 1.002, 1.007, 1.01])


def test_the_lab_acts_on_time_though_the_witness_is_late(runs):
    plan = pickle.loads((runs["lab"].folder / "plan.pickle").read_bytes())
    late = [Witness(0, 7, number, number, False, 0, 0, event["at"] + 0.03, 0)
            for number, event in enumerate([*plan.events, {"at": plan.duration}])]
    planned, played = ([event["at"] for event in events if event["do"] == "restart"]
                       for events in (plan.events, played_events(plan, 0, [late])))
    assert played == planned != []


def summary(first, last, sequences):
    entries = b"".join(struct.pack("<HHQI", origin, 0, sequence, 1) for origin, sequence in sequences.items())
    return struct.pack("<BHII", 2, 8 + len(entries), first, last) + entries


@pytest.mark.parametrize("first_summary, violations", [
    ([summary(0, 0xFFFFFFFF, {2: 1, 5: 9})], 1),
    ([summary(0, 0x4FFFF, {2: 1}), summary(0x50000, 0xFFFFFFFF, {5: 9})], 1),
    ([summary(0, 0xFFFFFFFF, {2: 1})], 0)], ids=["listed", "in_a_second_piece", "only_in_a_later_summary"])
def test_only_the_first_summary_says_what_was_held_when_a_link_came_up(first_summary, violations):
    decoder = Decoder(SimpleNamespace(ip_version=4), 0)
    restarted, neighbor = Direction((1, 1), (2, 1), 7, {}), Direction((2, 1), (1, 1), 7, {})
    decoder._items(2, neighbor, b"".join(first_summary))
    decoder._items(2.1, restarted, struct.pack("<BHHHQI", 1, 16, 5, 0, 3, xxhash.xxh32_intdigest(b"")))
    decoder._items(22, neighbor, summary(0, 0xFFFFFFFF, {2: 1, 5: 9}))
    timeline = SimpleNamespace(network=SimpleNamespace(sending_lag_s=0), quiet_windows=lambda _: [],
                               process_ends=[({"at": 1, "until": 1, "do": "restart"}, 1)], duration=30,
                               states=[SimpleNamespace(connects=lambda *_: False)])
    judge = ControlJudge(timeline, {Advert: decoder.observations})
    judge._restart()
    assert (judge.verdicts["restart"].checked, judge.verdicts["restart"].violations) == (1, violations)


@pytest.mark.parametrize("sent, violations", [
    ([(2, "new", 10), (2.01, "new", 9)], 0), ([(2, "new", 10), (2.01, "old", 9)], 0),
    ([(0.9, "old", 10), (2, "new", 9)], 1), ([(1.01, "old", 10), (2, "new", 9)], 1)],
    ids=["a_late_copy", "late_from_the_old_process", "older_since_the_restart", "behind_a_dying_word"])
def test_a_restarted_routers_newest_advertisement_is_not_the_last_one_seen(sent, violations):
    """Router 1 restarts at 1 s, and router 2 ends up with its sequence 10."""
    adverts = [Advert(time, (1, 1), (2, 1), session, (1, 0), (sequence, 0), FLOODED)
               for time, session, sequence in [(0.5, "old", 8), *sent]]
    adverts.append(Advert(3, (2, 2), (3, 1), "other", (1, 0), (10, 0), FLOODED))
    timeline = SimpleNamespace(network=SimpleNamespace(sending_lag_s=0), quiet_windows=lambda _: [],
                               process_ends=[({"at": 1, "until": 1, "do": "restart"}, 1)], duration=30,
                               states=[SimpleNamespace(connects=lambda *_: True)], sees=lambda *_: True)
    judge = ControlJudge(timeline, {Advert: adverts})
    judge._restart()
    assert judge.verdicts["restart"].violations == violations


@pytest.mark.parametrize("alarm, impaired, stalls", [
    (Alarm(5.025, (1, 1)), set(), 1), (Alarm(5.025, (1, 2)), set(), 0), (Alarm(4.9, (1, 1)), set(), 0),
    (Alarm(5.5, (1, 1)), set(), 0), (Alarm(5.025, (1, 1)), {(1, 1)}, 0)],
    ids=["both", "on_another_link", "before_it", "long_after_it", "on_a_lossy_link"])
def test_an_alarm_shows_a_stall_only_if_the_capture_shows_the_silence(alarm, impaired, stalls):
    state = SimpleNamespace(working={(1, 1), (1, 2)}, impaired=impaired)
    timeline = SimpleNamespace(states_between=lambda *_: [state])
    assert len(list(unplanned_stalls(timeline, [alarm], [Silence(5, (1, 1), 0.03)]))) == stalls


@pytest.mark.parametrize("grade, mended, excuses", [
    (Graded(5, (1, 1)), 5, True), (Graded(5, (1, 2)), 5, False), (Graded(3, (1, 1)), 5, False),
    (Graded(8, (1, 1)), 5, False), (Graded(5, (1, 1)), 3, False)])
def test_a_farther_owner_needs_a_recent_grade_of_a_link_that_really_failed(grade, mended, excuses):
    timeline = SimpleNamespace(states_between=lambda start, _: [
        SimpleNamespace(working={(1, 2)} if start < mended else {(1, 1), (1, 2)})])
    assert bool(mended_but_graded(timeline, [grade], 7)) == excuses


@pytest.mark.parametrize("waits, later_waits, fault, excuses", [
    ((0, 10), (0, 0), {"cut": (2, 3)}, True), ((0, 10), (0, 0), {"restarted": 3}, True),
    ((0, 0), (0, 0), {"cut": (2, 3)}, False), ((10, 10), (0, 0), {"cut": (2, 3)}, False),
    ((0, 13), (0, 13), {"cut": (2, 3)}, False), ((0, 10), (0, 0), {"cut": (1, 4), "restarted": 4}, False)],
    ids=["cut", "restart", "not_kept", "kept_elsewhere", "both_read_late", "faults_elsewhere"])
def test_a_packet_may_be_passed_only_where_it_was_kept_for_a_failed_link(waits, later_waits, fault, excuses):
    """It is passed in router 2. Each port has the number of its neighbour."""
    def journey(times, waited):
        return SimpleNamespace(sent=SimpleNamespace(time=times[0]), hops=[
            SimpleNamespace(time=time, end=end, waited=wait)
            for end, time, wait in zip([(1, 2), (2, 5)], times, waited)])

    far_end = {end: end[::-1] for end in [(1, 2), (1, 4), (2, 1), (2, 3), (2, 5)]}
    timeline = SimpleNamespace(
        process_ends=[({"at": 4.9, "until": 4.9}, fault.get("restarted"))], states_between=lambda start, _: [
            SimpleNamespace(far_end=far_end, working=set(far_end) - {start > 4 and fault.get("cut")})])
    earlier, later = journey((5, 5.06), waits), journey((5.02, 5.03), later_waits)
    assert was_taken_back_unsent(timeline, earlier, later) == excuses


def test_a_host_whose_record_is_lost_has_told_the_others_what_it_missed():
    told = [Witness(0, 7, tick, 0, False, silent=2 * (125 < tick < 500), losing=2 * (tick in (810, 860)),
                    time=tick / 100, zero=0) for tick in range(1000)]
    found = {event["do"]: event["at"] for event in troubles((1, 0), gaps_told(1, told))}
    assert found == pytest.approx({"severed": 1, "joined": 5, "shaky": 8, "steady": 8.5}, abs=0.06)
    assert gaps_told(2, told) == []


@pytest.fixture(scope="module")
def stale(runs):
    return doctoring.Patient.of_one_host(runs["stale"].folder)


@pytest.fixture(scope="module")
def links(runs):
    return doctoring.Patient.of_one_host(runs["links"].folder)


@pytest.mark.parametrize("check", doctoring.DOCTORS)
def test_each_check_catches_a_doctored_record(stale, check):
    assert stale.violations(check.split(":")[0], doctoring.DOCTORS[check]) > 0


@pytest.mark.parametrize("check", [
    "flow_keeps_its_path", "forgetting_moves_no_flow", "default_route_is_cheapest",
    "no_downgrade_when_stable", "downgraded_take_the_default_route", "mark_gives_the_reason"])
def test_news_and_stalls_do_not_silence_a_check_in_every_true_record(runs, check):
    records = [json.loads((runs[name].folder / "report.json").read_text())
               for name in ("mixed", "stale", "lab", "restarts", "links")]
    assert sum(record["promises"].get(check, {}).get("checked", 0) for record in records) > 0


def test_every_check_has_a_doctored_record_and_passes_the_true_one(runs, stale, links):
    checks = {check for name in ("stale", "links")
              for check in json.loads((runs[name].folder / "report.json").read_text())["promises"]}
    assert checks == {check.split(":")[0] for check in doctoring.DOCTORS | doctoring.HAND_OVER_DOCTORS}
    assert not any(verdict.violations for each in (stale, links) for verdict in each.judged().values())


@pytest.mark.parametrize("check", doctoring.HAND_OVER_DOCTORS)
def test_each_check_of_a_hand_over_catches_a_doctored_record(links, check):
    assert links.violations(check.split(":")[0], doctoring.HAND_OVER_DOCTORS[check]) > 0


def test_links_repair_and_hand_over(runs):
    counts = json.loads((runs["links"].folder / "report.json").read_text())["packets"]
    for kind in ("repairs", "handed over", "reports that came by another way"):
        assert counts.get(kind, 0) > 50, counts


@pytest.mark.parametrize("forgery, flaws", [
    ("the same bytes", 0), ("the same body under the next key", 0), ("another acknowledgement", 1),
    ("another body under the next key", 1), ("cut to a lower MTU", 1), ("anew in a session that recurs", 1),
    ("a report twice", 1)])
def test_a_counter_has_only_one_body(runs, forgery, flaws):
    decoder = second_copies.decode_with_a_second_copy(runs["links"].folder, forgery)
    assert +decoder.flaws == +Counter({"nonce used twice": flaws})
    assert flaws or isinstance(decoder.observations[-1], Repair)


@pytest.mark.parametrize("check", ["recovery", "no_revisit", "restart"])
def test_a_lost_host_and_outside_faults_hide_nothing(runs, check):
    patient = doctoring.Patient.of_hosts(runs["hosts"].folder)
    assert patient.judged()[check].violations == 0 < patient.violations(check, doctoring.DOCTORS[check])


def test_a_packet_for_a_prefix_that_has_moved_must_go_to_its_nearest_owner(runs):
    patient = doctoring.Patient.of_one_host(runs["restarts"].folder)
    assert patient.judged()["recovery"].violations == 0 < patient.violations("recovery", doctoring.UNMOVED)


@pytest.mark.parametrize("kind, seconds, prefix, is_awaited", [
    ("stop", 2.7, AT_THE_END, True), ("stop", 3.2, AT_THE_END, False), ("crash", 2.1, AT_THE_END, False),
    ("stop", 2.7, SHARED, False), ("stop", 2.7, MOVING, False)])
def test_a_shorter_prefix_waits_only_for_an_owner_that_a_recent_stop_cut_off(kind, seconds, prefix,
                                                                             is_awaited):
    """Router 30 lies behind router 24."""
    owners = [(COVER, "r5"), (AT_THE_END, "r30"), (SHARED, "r30"), (SHARED, "r6")]
    events = [*({"do": "own", "service": service, "router": owner} for service, owner in owners),
              {"do": kind, "router": "r24"}]
    network = design(Restarts(1, 30, 0.5), ["127.0.0.1"], b"", False)
    timeline = Timeline(network, [event | {"at": 1, "until": 1} for event in events], 10, {}, 0)
    sent = SimpleNamespace(time=1 + seconds, router=3, destination=-prefix)
    assert awaited_owners(timeline, timeline.states[-1], sent) == ({30} if is_awaited else set())


@pytest.mark.parametrize("sent, seen, violations", [
    (4.8, [], 1), (4.8, [4.84], 1), (4.8, [4.84, 4.9], 0), (4.8, [5.1], 0), (3.5, [3.6, 5.1], 1)],
    ids=["never_seen", "long_before", "just_before", "after", "already_too_late"])
def test_a_loss_is_excused_only_if_the_next_event_found_the_packet_under_way(sent, seen, violations):
    network = design(Restarts(1, 30, 0.5), ["127.0.0.1"], b"", False)
    crash = {"do": "crash", "router": "r2", "at": 5, "until": 5}
    judge = PacketJudge(Timeline(network, [crash], 10, {0: [(0, 10)]}, 0), {})
    judge.genuine = [Journey(SimpleNamespace(time=sent, router=1, destination=3),
                             [SimpleNamespace(time=time, end=(1, 1), receiver=2, mark=0) for time in seen])]
    judge._recovery()
    assert judge.verdicts["recovery"].violations == violations


def test_the_pairs_behind_an_obstacle_are_those_that_paths_obstacles_finds():
    ordeal = Obstacle(6719, 160, 0.5)
    state = design(ordeal, ["127.0.0.1"], b"", False).initial_state()
    carriable = [state.has_carriable_pair(*map(ordeal.id, pair)) for pair in ordeal.busy_pairs]
    assert (carriable.count(True), carriable.count(False)) == (2, 28)
