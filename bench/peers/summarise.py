#!/usr/bin/python3
"""Pools compare.py's summaries into outage tables."""
import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("summaries", type=Path, nargs="+")
    outages: dict[tuple[str, str], dict[str, list[int]]] = defaultdict(lambda: defaultdict(list))
    for path in parser.parse_args().summaries:
        summary = json.loads(path.read_bytes())
        for name, played in summary.items():
            if isinstance(played, dict):
                for kind, spans in played.get("outage_ms", {}).items():
                    outages[name.rstrip("-0123456789"), kind][summary["stack"]] += spans
    for (style, kind), stacks in sorted(outages.items()):
        cells = [f"{stack}: {len(spans)} events, {statistics.median_low(spans)} / {max(spans)}"
                 for stack, spans in sorted(stacks.items())]
        print(f"| {style} | `{kind}` | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
