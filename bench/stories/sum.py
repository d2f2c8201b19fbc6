#!/usr/bin/python3
"""Sums up what `stories` printed, a line for each file. With -v, also names the seeds with lasting loss."""
import sys

for path in (word for word in sys.argv[1:] if word != "-v"):
    rows = [[float(field) for field in line.split()] for line in open(path)]
    if not rows:
        continue
    _, early, lasting, late, lost, sent, settled, changes = zip(*rows)
    over = lambda shares: sum(share > 0.001 for share in shares)
    settled = sorted(settled)
    print(f"{path.split('/')[-1]:28} n={len(rows)} lose 2-5s:{over(early):4} 5-10s:{over(lasting):4}"
          f" later:{over(late):4} mean 5-10s:{100 * sum(lasting) / len(rows):6.3f}%"
          f" lost:{int(sum(lost)):8} ({100 * sum(lost) / sum(sent):.2f}%)"
          f" settled p90/p99:{settled[len(rows) * 9 // 10]}/{settled[len(rows) * 99 // 100]}"
          f" changes:{sum(changes) / len(rows):.1f}")
    if "-v" in sys.argv:
        print(*(f"{int(row[0])}:{100 * row[2]:.1f}" for row in rows if row[2] > 0.001))
