#!/usr/bin/python3
"""The check from the wire on several machines. See tests/wire/README.md."""
import argparse
import gc
import sys
from pathlib import Path

from record import add_ordeal_options, decode_life, read_record, record_by_hand, write_record
from report import report
from witness import Witnessing


def play_part(options):
    """Run this host's routers and clients, and capture their ports. Again after a reboot. Needs root."""
    witness = Witnessing(options.hosts.split(","), options.place, options.start)
    folder = options.folder / f"{options.place}-{witness.life:016x}"
    folder.mkdir(mode=0o700, parents=True)
    record_by_hand(folder, witness, options.secret.read_bytes(), options)


def condense(options):
    """Turn this host's captures into records small enough to gather."""
    gc.disable()
    options.out.mkdir(parents=True, exist_ok=True)
    for capture in options.folder.glob("*/wire.pcap"):
        write_record(options.out / f"{capture.parent.name}.record", decode_life(capture.parent))


def judge(options):
    """Merge and judge the records under a folder. They are Python pickles: judge only your own."""
    gc.disable()
    records = [read_record(path) for path in sorted(options.folder.rglob("*.record"))]
    if not records:
        sys.exit(f"no records under {options.folder}")
    return not report(records, options.folder / "report.json")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    parsers = {}
    for name, action in (("play", play_part), ("condense", condense), ("judge", judge)):
        parsers[name] = commands.add_parser(name, help=action.__doc__, description=action.__doc__)
        parsers[name].add_argument("folder", type=Path)
        parsers[name].set_defaults(action=action)
    parsers["condense"].add_argument("out", type=Path)
    play = parsers["play"]
    play.add_argument("--hosts", required=True, help="every host's IPv4 address, with commas between")
    play.add_argument("--place", type=int, required=True, help="this host's place in that list, from 0")
    play.add_argument("--start", type=float, required=True, help="time 0, in Unix seconds; allow 5 s to boot")
    play.add_argument("--secret", type=Path, required=True, help="random bytes, the same on all hosts")
    play.add_argument("--state", type=Path, required=True, help="for the routers' files, kept across reboots")
    add_ordeal_options(play, "waves")
    options = parser.parse_args()
    return options.action(options)


if __name__ == "__main__":
    sys.exit(main())
