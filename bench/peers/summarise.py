#!/usr/bin/python3
"""Pools compare.py's summaries into tables of median / worst, with the mean of packets lost."""
import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path

FIGURES = ("outage_ms", "disruption_ms", "tcp_pause_ms", "lost_by_event")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("summaries", type=Path, nargs="+")
    outages: dict[tuple[str, ...], dict[str, list[int]]] = defaultdict(lambda: defaultdict(list))
    for path in parser.parse_args().summaries:
        summary = json.loads(path.read_bytes())
        for name, played in summary.items():
            for figure in (FIGURES if isinstance(played, dict) else ()):
                for kind, values in played.get(figure, {}).items():
                    outages[name.rstrip("-0123456789"), figure, kind][summary["stack"]] += values
    for (style, figure, kind), stacks in sorted(outages.items()):
        cells = [f"{stack}: {len(values)} events, {statistics.median_low(values)} / {max(values)}"
                 + (f", mean {statistics.mean(values):.1f}" if figure == "lost_by_event" else "")
                 for stack, values in sorted(stacks.items())]
        print(f"| {style} | {figure} | `{kind}` | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
