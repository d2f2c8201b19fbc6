#!/usr/bin/python3
"""A rehearsal with no faults, in which each packet comes just as the underlay lets go of the one before.
Compares the capture's order with the sockets' and with the deliveries'.

Needs root and a C compiler. Other options go to rehearse.py. See tests/wire/README.md.
"""
import argparse
import heapq
import random
import socket
import struct
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict, namedtuple
from itertools import product
from pathlib import Path

import by_hand
import hosts
import rehearse
from clients import SINK, ip_packet
from decode import ENVELOPE, udp_packets
from judge_packets import PacketJudge
from merge import Merged
from ordeal import Waves
from record import read_record
from verdicts import Verdict

CLOSE_S, DATA_CHANNEL = 50e-6, 2
SIZES = 72, 1500  # the second spans two datagrams
Read = namedtuple("Read", "times_all_empty arrival number socket")


def send_at_the_hold(ordeal, network, place, clock, pps, tally_file):
    """One flow to each neighbour on another host."""
    draw, own = random.Random(), network.routers_on(place)
    pairs = {(near, far) for (near, _), (far, _) in network.far_end.items() if near in own and far not in own}
    due = sorted((draw.random() * rehearse.DETOUR_S, pair) for pair in pairs)
    client, sink = (socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2))
    sink.bind(SINK)
    while due[0][0] < ordeal.duration:
        at, pair = due[0]
        packet = ip_packet(draw, *pair, 0, draw.choice(SIZES))
        clock.sleep_until(at)
        client.sendto(packet, network.access_port(pair[0]))
        heapq.heapreplace(due, (clock.now() + rehearse.DETOUR_S * draw.uniform(0.99, 1.02), pair))


def logging_programs(folder, programs, stock):
    library = folder / "log_reads.so"
    source = Path(__file__).with_name("log_reads.c")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
    for daemon in ("plantaind", "plantaind-lab"):
        (folder / daemon).write_text(f'#!/bin/sh\n{"STOCK=1 " * stock}READS={folder} LD_PRELOAD={library} '
                                     f'exec {programs.resolve()}/{daemon} "$@"\n')
        (folder / daemon).chmod(0o755)


def order_at_sockets(folder):
    """By port and envelope. Of a datagram that came twice, the first counts."""
    order = {}
    for log in folder.glob("*.reads"):
        reads = struct.iter_unpack(f"<HHIq{ENVELOPE}s", log.read_bytes())
        for number, (port, descriptor, times_all_empty, arrival, envelope) in enumerate(reads):
            if not port:
                break
            place = Read(times_all_empty, arrival, number, descriptor)
            order[port, envelope] = min(place, order.get((port, envelope), place))
    return order


def came_before(one, other):
    return one.number < other.number if one.socket == other.socket else one < other


def swapped_after_capture(capture, order, counts):
    """(the data port, the link's number there, two counters), where the sockets had the other order."""
    own = socket.inet_aton(rehearse.ADDRESSES[int(capture.parent.name[0])])
    streams = defaultdict(list)
    for time, _, source, (address, port), payload in udp_packets(capture):
        name = port, payload[:ENVELOPE]
        if source[0] != own == address and name in order:
            place, counter = order.pop(name), int.from_bytes(payload[8:ENVELOPE], "little")
            for earlier_time, earlier_place, earlier_counter in streams[port, payload[:8]][-4:]:
                counts["close calls"] += abs(time - earlier_time) < CLOSE_S
                if came_before(place, earlier_place):
                    yield port, payload[3], earlier_counter, counter
            streams[port, payload[:8]].append((time, place, counter))


class Collecting(Verdict):
    def expect(self, held, *evidence):
        self.checked += 1
        self.examples += [evidence] * (not held)


def compare(folder, order):
    counts = Counter()
    swapped = {swap for capture in folder.glob("host*/*/wire.pcap")
               for swap in swapped_after_capture(capture, order, counts)}
    merged = Merged([read_record(path) for path in sorted(folder.rglob("*.record"))])
    judge, network = PacketJudge(merged.timeline, merged.seen), merged.network
    verdict = judge.verdicts["flow_stays_in_order"] = Collecting()
    judge.judge()

    def before_the_socket(first, second):
        return any((network.listen[one.receiver][1] + DATA_CHANNEL, network.far_end[one.end][1],
                    one.counter + later[0], other.counter + later[1]) in swapped
                   for one, other in zip(first.hops, second.hops) for later in product((0, 1), repeat=2))

    by_routers = [pair for pair in verdict.examples if not before_the_socket(*pair)]
    print(f"{counts['close calls']} close calls; {len(swapped)} swaps between capture and socket;",
          f"{len(verdict.examples)} of {verdict.checked} pairs delivered out of order,",
          f"{len(by_routers)} of them by a router", *by_routers[:3])
    return bool(verdict.examples or not counts["close calls"])


def play_a_host():
    by_hand.be_customers = send_at_the_hold
    draw_events = Waves._draw_events

    def only_a_last_mending(plan):  # the judge needs one event that is not planned
        link = next(event["link"] for event in draw_events(plan) if "link" in event)
        return [{"do": "link_up", "at": plan.duration - 1, "link": link}]

    Waves._draw_events = only_a_last_mending
    return hosts.main()


def main():
    if sys.argv[1:2] in (["play"], ["condense"], ["judge"]):
        return play_a_host()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="made new")
    parser.add_argument("--programs", type=Path, default=Path(__file__).resolve().parents[2] / "build/bin")
    parser.add_argument("--stock-buffers", action="store_true", help="so that routers merge ten sockets")
    parser.add_argument("--any-cpu", action="store_true", help="let two CPUs hand frames to a host at once")
    options, rest = parser.parse_known_args()
    rehearse.HOSTS_PY[1], rehearse.faults = __file__, lambda _: []
    if options.any_cpu:
        rehearse.switch_on_one_cpu = lambda: None
    with tempfile.TemporaryDirectory() as scratch:
        logging_programs(Path(scratch), options.programs, options.stock_buffers)
        sys.argv[1:] = [str(options.folder), "--programs", scratch, "--waves", "1", "--reorder", "10", *rest]
        rehearse.main()
        return compare(options.folder, order_at_sockets(Path(scratch)))


if __name__ == "__main__":
    sys.exit(main())
