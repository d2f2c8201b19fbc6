"""A lab on several hosts. Each is a network namespace, with its own monotonic clock, on one bridge."""
import json
import os
import re
import runpy
import signal
from pathlib import Path

import pytest

pytestmark = pytest.mark.root
HOSTS = 4


@pytest.fixture
def hosts(bin_dir, repository, tmp_path):
    namespace_hosts = runpy.run_path(f"{repository}/bench/hosts/namespace_hosts.py")["namespace_hosts"]
    with namespace_hosts(HOSTS, bin_dir / "plantain", tmp_path) as built:
        yield built


def start(hosts, repository, text, lead_seconds=5):
    path = hosts.folder / "scenario.toml"
    path.write_text(f"""topology = {json.dumps(str(repository / "topologies" / "compass.json"))}
        upgraded = 0.75
        {text}
        [traffic]
        flows = 20000
        pps = 10000
        traced = 0.2
        probes = {{ pairs = 20, pps = 500, traced = 0.2 }}""")
    hosts.start_all(path, lead_seconds)


def judge(plantain, folder, *options):
    plantain("check", folder / "out", "--report", folder / "report.json", *options)
    report = json.loads((folder / "report.json").read_text())
    assert all(promise["checked"] > 0 for promise in report["promises"].values())
    return report


def test_hosts_play_one_scenario_with_no_coordinator(hosts, plantain, repository, tmp_path):
    start(hosts, repository, """
        duration_s = 10
        events = [{ at = 1, do = "restart", router = "east-c2", disk = "empty" }]
        churn = [{ to = 3.5, per_second = 5, kinds = ["link_down", "link_cut", "cost"] }]""")
    assert hosts.wait() == [0] * HOSTS

    report = judge(plantain, tmp_path)
    assert (report["hosts"], report["flows"]) == (HOSTS, 20000)
    assert report["packets"]["traced"] == pytest.approx(report["packets"]["sent"] / 5, rel=0.05)
    assert report["packets"]["delivered"] > 0.95 * report["packets"]["sent"]


def test_a_host_that_loses_power_joins_again(hosts, plantain, repository, tmp_path):
    start(hosts, repository, "duration_s = 11")
    hosts.sleep_until(1.5)
    lost = hosts.elapsed()
    hosts.cut_power(0)
    hosts.sleep_until(4)
    back = hosts.elapsed()
    hosts.start(0)
    assert hosts.wait() == [0] * HOSTS

    assert plantain("check", tmp_path / "out", check=False).returncode != 0, "a fault that it was not told of"
    (tmp_path / "faults.toml").write_text(f"""
        host_count = {HOSTS}
        host_events = [{{ at = {lost}, do = "crash", hosts = [0] }},
                       {{ at = {back}, do = "restart", hosts = [0] }}]""")
    judge(plantain, tmp_path, "--faults", tmp_path / "faults.toml")


def test_a_host_is_replaced_by_one_that_has_none_of_its_files(hosts, plantain, repository, tmp_path):
    listed = zip(hosts.addresses, (1, 1, 2, 4))
    (tmp_path / "hosts").write_text("".join(f"{address} cores={cores}\n" for address, cores in listed))
    start(hosts, repository, "duration_s = 11")
    hosts.sleep_until(1.5)
    lost = hosts.elapsed()
    hosts.cut_power(2)
    hosts.erase(2)
    hosts.sleep_until(4)
    back = hosts.elapsed()
    hosts.start(2, just_booted=True)
    assert hosts.wait() == [0] * HOSTS

    (tmp_path / "faults.toml").write_text(f"""
        host_count = {HOSTS}
        host_events = [{{ at = {lost}, do = "crash", hosts = [2] }},
                       {{ at = {back}, do = "restart", hosts = [2] }}]""")
    judge(plantain, tmp_path, "--faults", tmp_path / "faults.toml")


def conclude(hosts):
    """Waits for labs that chose their own time 0. Returns host 0's report, which all must have heard of."""
    assert set(hosts.wait()) == {0}, hosts.output(0)
    report = json.loads((hosts.folder / "report.json").read_text())
    assert report["promises"]["recovery"]["checked"] > 0
    return report


def found(report, pattern):
    """The times in the one note that matches."""
    [times] = [match.groups() for note in report["notes"] if (match := re.fullmatch(pattern, note))]
    return [float(time) for time in times]


@pytest.mark.parametrize("victim, loses_disk", [(2, False), (0, True)])
def test_a_host_that_loses_power_runs_the_same_command_again(hosts, plantain, repository, victim, loses_disk):
    start(hosts, repository, "duration_s = 11", lead_seconds=None)
    hosts.sleep_until(1.5)
    hosts.cut_power(victim)
    lost = hosts.elapsed()
    if loses_disk:
        hosts.erase(victim)
    hosts.sleep_until(4)
    hosts.start(victim, just_booted=True)

    report = conclude(hosts)
    assert found(report, f"host {victim} was lost at (.*) s") == [pytest.approx(lost, abs=0.5)]
    assert found(report, f"host {victim} came back at (.*) s")[0] >= 3.9
    assert report["promises"]["restart"]["checked"] > 0
    assert len(report["by_host"]) == HOSTS
    plantain("check", hosts.out(0))


def test_the_labs_find_a_freeze_and_a_partition(hosts, repository):
    start(hosts, repository, "duration_s = 15", lead_seconds=None)
    made = []
    for at, act in ((1, lambda: hosts.freeze(1, True)), (4, lambda: hosts.freeze(1, False)),
                    (6, lambda: hosts.partition([0, 3], one_way=True)), (10, lambda: hosts.filter(""))):
        hosts.sleep_until(at)
        act()
        made.append(hosts.elapsed())

    report = conclude(hosts)
    assert found(report, "host 1 froze for (.*) s at (.*) s") == pytest.approx([made[1] - made[0], made[0]],
                                                                               abs=0.5)
    assert found(report, ".* pairs of hosts were cut off .* between (.*) and (.*) s") == pytest.approx(
        made[2:], abs=0.5)


def test_a_cut_of_one_way_is_found_though_the_host_that_heard_nothing_loses_its_records(hosts, repository):
    start(hosts, repository, "duration_s = 10", lead_seconds=None)
    hosts.sleep_until(1)
    hosts.partition([0, 1, 2], one_way=True)
    cut = hosts.elapsed()
    hosts.sleep_until(5)
    hosts.filter("")
    hosts.sleep_until(6)
    hosts.cut_power(3)
    hosts.start(3)

    report = conclude(hosts)
    assert found(report, ".* pairs of hosts were cut off .* between (.*) and .* s") == [
        pytest.approx(cut, abs=0.5)]


def test_traces_are_gathered_after_a_partition_and_without_a_host_that_is_gone(hosts, repository):
    hosts.options += ["--wait", "20"]
    start(hosts, repository, "duration_s = 8", lead_seconds=None)
    hosts.sleep_until(1)
    hosts.cut_power(3)
    del hosts.labs[3]
    hosts.sleep_until(7)
    hosts.partition([1])
    hosts.sleep_until(13)
    hosts.filter("")

    report = conclude(hosts)
    assert [host["host"] for host in report["by_host"]] == [0, 1, 2]
    assert "Gave up on hosts [3]" in hosts.output(0)


def test_a_host_whose_customers_get_no_cpu_does_not_void_the_run(hosts, repository):
    start(hosts, repository, "duration_s = 9", lead_seconds=None)
    lab = hosts.labs[1].pid
    children = Path(f"/proc/{lab}/task/{lab}/children").read_text().split()
    [generator] = [int(pid) for pid in children if Path(f"/proc/{pid}/comm").read_text() == "lab-generator\n"]
    for at, number in ((1, signal.SIGSTOP), (3, signal.SIGCONT)):
        hosts.sleep_until(at)
        os.kill(generator, number)

    report = conclude(hosts)
    assert found(report, "host 1 was short of CPU from (.*) to (.*) s") == pytest.approx([1, 3], abs=0.5)
    assert report["packets"]["starved_ends"] > 0
