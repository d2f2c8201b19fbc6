#!/usr/bin/python3
"""Puts routers on this machine through an ordeal, and judges them from the wire.

Needs root. Exits 0 if every promise was tested and held. See tests/wire/README.md.
"""
import argparse
import gc
import secrets
import sys
import time
from pathlib import Path

from in_lab import run_in_lab
from outside import capturing, enter_own_namespace
from record import add_ordeal_options, decode_life, draw_ordeal, record_by_hand, save_plan
from report import report
from witness import Witnessing

START_S, LAB_START_S, STARTS_A_SECOND = 5, 7, 40


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="made new, for the capture, configs, logs and report.json")
    add_ordeal_options(parser, "mixed")
    parser.add_argument("--ipv6", action="store_true", help="link the routers over IPv6")
    parser.add_argument("--lab", action="store_true", help="let `plantain lab` run it, and judge it too")
    parser.add_argument("--no-trail-rule", action="store_true", help="with --lab: let legacy routers loop")
    options = parser.parse_args()
    if options.lab and options.ordeal != "mixed":
        parser.error("the lab can play only the mixed ordeal")
    if options.lab and (options.ipv6 or options.tun or options.pinned or options.older or options.stalling):
        parser.error("--ipv6, --tun, --pinned, --older and --stalling do not go with --lab")
    if options.ballast and (options.lab or options.tun):
        parser.error("--ballast needs the routers' own access ports, so neither --lab nor --tun")
    options.folder, options.state = options.folder.resolve(), None
    return options


def record_in_lab(options):
    ordeal, zero = draw_ordeal(options), int(time.time()) + LAB_START_S
    ordeal.events = [event for event in ordeal.events if event["do"] != "keys"]
    witness = Witnessing(["127.0.0.1"], 0, zero)
    with capturing(options.folder / "wire.pcap", "ip and udp"):
        network = run_in_lab(ordeal, witness, zero, options.folder, options)
    save_plan(options.folder, ordeal, network, witness)


def main():
    options = parse_options()
    enter_own_namespace()
    options.folder.mkdir(parents=True)
    if options.lab:
        record_in_lab(options)
    else:
        witness = Witnessing(["127.0.0.1"], 0, time.time() + START_S + options.routers // STARTS_A_SECOND)
        record_by_hand(options.folder, witness, secrets.token_bytes(32), options, options.ipv6)
    gc.disable()  # millions of observations, none of them garbage
    return not report([decode_life(options.folder)], options.folder / "report.json")


if __name__ == "__main__":
    sys.exit(main())
