"""Judges the records of a run, and says what was found."""
import dataclasses
import json

from decode import Delivered, Sent
from judge_control import ControlJudge
from judge_packets import PacketJudge
from judge_paths import PathJudge
from merge import Merged
from verdicts import RECOVERY_S, SPREADING_S

PROMISES = ("no_revisit", "exact_path", "recovery", "failed_links_unused", "spreading", "restart")


def judge(timeline, seen, counters, tallies):
    """Returns the verdicts and the counts."""
    packets = PacketJudge(timeline, seen)
    shared = timeline, seen, packets.verdicts, packets.counts
    PathJudge(*shared).judge(packets.judge(), counters)
    ControlJudge(*shared).judge()
    for claimed, captured in tallies:
        packets.verdicts["clients_agree_with_the_capture"].expect(claimed == captured, claimed, captured)
    return packets.verdicts, packets.counts


def claims(records):
    """The routers' counters, and each host's clients' own counts beside those of its capture."""
    counters, tallies = {}, []
    for record in records:
        counters |= record.claims.get("counters", {})
        if "clients" in record.claims:
            seen = record.observations
            captured = {"sent": len(seen[Sent]), "received": len(seen[Delivered])}
            tallies.append((record.claims["clients"], captured))
    return counters, tallies


def describe_hosts(merged):
    """Whatever excuses the routers is listed, with the time that was left to judge."""
    def quiet_s(settling):
        return round(sum(end - start for _, start, end in merged.timeline.quiet_windows(settling)), 1)

    events = [event for event in merged.timeline.events
              if "host" in event and 0 < event["at"] < merged.timeline.duration]
    return {"clock_offsets_s": sorted(round(offset, 4) for offset in merged.offsets.values()),
            "clock_doubt_s": round(merged.doubt, 4),
            "recorded_s": {place: [[round(time, 1) for time in span] for span in spans]
                           for place, spans in merged.timeline.recorded.items()},
            "judged_s": {"recovery": quiet_s(RECOVERY_S), "spreading": quiet_s(SPREADING_S)},
            "found": [f"{event['at']:.2f} {event['do']} {event['host']}" for event in events]}


def report(records, path):
    """Returns whether every promise was tested and nothing was broken."""
    merged = Merged(records)
    verdicts, counts = judge(merged.timeline, merged.seen, *claims(records))
    untested = [name for name in PROMISES if not verdicts[name].checked]
    counts, hosts = dict(sorted((+counts + merged.counts).items())), describe_hosts(merged)
    path.write_text(json.dumps({
        "promises": {name: dataclasses.asdict(verdict) for name, verdict in verdicts.items()},
        "packets": counts, "format_flaws": merged.flaws, "hosts": hosts}, indent=1))
    for name, verdict in sorted(verdicts.items(), key=lambda item: (item[0] not in PROMISES, item[0])):
        print(f"{name:34} {verdict.checked:9} checked {verdict.violations:7} broken", *verdict.examples,
              sep="\n    ")
    print(f"flaws: {dict(merged.flaws)}", f"counts: {counts}", f"hosts: {hosts}", sep="\n")
    return not (untested or merged.flaws or any(verdict.violations for verdict in verdicts.values()))
