#!/usr/bin/python3
"""Sums up what `load_stories` printed, a line for each file."""
import argparse
from collections.abc import Iterable
from pathlib import Path

ALLOWED_LOSS = 0.001


def count_lossy(shares: Iterable[float]) -> int:
    return sum(share > ALLOWED_LOSS for share in shares)


def summary(rows: list[list[float]]) -> str:
    _, early, lasting, later, lost, sent, settled, changes = zip(*rows)
    times = sorted(settled)
    return (f"n={len(rows)} lose 2-5s:{count_lossy(early):4} 5-10s:{count_lossy(lasting):4}"
            f" later:{count_lossy(later):4}"
            f" 5-10s mean:{sum(lasting) / len(rows):.3%} worst:{max(lasting):.1%}"
            f" lost:{sum(lost):8.0f} ({sum(lost) / sum(sent):.2%})"
            f" settled p90/p99:{times[len(rows) * 9 // 10]}/{times[len(rows) * 99 // 100]}"
            f" changes:{sum(changes) / len(rows):.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("-v", action="store_true", help="also name the seeds with lasting loss")
    options = parser.parse_args()
    for path in options.files:
        rows = [[float(field) for field in line.split()] for line in path.read_text().splitlines()]
        print(f"{path.name:20} {summary(rows) if rows else 'empty'}")
        if options.v:
            print(*(f"{row[0]:.0f}:{100 * row[2]:.1f}" for row in rows if row[2] > ALLOWED_LOSS))


if __name__ == "__main__":
    main()
