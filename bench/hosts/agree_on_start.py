#!/usr/bin/python3
"""Prints a --start for `plantain lab run` that is the same moment on every host, whatever their clocks say.

Run it on all hosts. The first in the list waits until it has heard from every other, and picks the moment.
Each of the rest converts that to its own clock by its fastest round trip, as NTP does.
"""
import argparse
import socket
import struct
import sys
import time

PORT = 6999
QUESTION = struct.Struct("!Id")  # The host's place in the list, and its time.
ANSWER = struct.Struct("!ddd")  # That time again, the first host's, and the start or 0.
INTERVAL_S = 0.2
LINGER_S = 1.5  # The first host answers for this long before it picks, and as long after.


def answer_until(sock: socket.socket, deadline: float, start: float, unheard: set[int]) -> None:
    """Returns early once a set of `unheard` hosts has become empty."""
    awaits_hosts = bool(unheard)
    while time.time() < deadline and (unheard or not awaits_hosts):
        try:
            question, sender = sock.recvfrom(QUESTION.size)
            host, sent = QUESTION.unpack(question)
        except (TimeoutError, struct.error):
            continue
        sock.sendto(ANSWER.pack(sent, time.time(), start), sender)
        unheard.discard(host)


def pick(sock: socket.socket, count: int, lead: float, deadline: float) -> float:
    unheard = set(range(1, count))
    answer_until(sock, deadline, 0, unheard)
    if unheard:
        sys.exit(f"nothing was heard from hosts {sorted(unheard)}")
    answer_until(sock, time.time() + LINGER_S, 0, set())
    start = time.time() + LINGER_S + lead
    answer_until(sock, start - lead, start, set())
    return start


def ask(sock: socket.socket, first: str, host: int, deadline: float) -> float:
    fastest = (float("inf"), 0.0)  # A round trip, and how far ahead it showed this host's clock to be.
    while time.time() < deadline:
        sock.sendto(QUESTION.pack(host, time.time()), (first, PORT))
        try:
            sent, theirs, start = ANSWER.unpack(sock.recv(ANSWER.size))
        except (TimeoutError, struct.error):
            continue
        now = time.time()
        fastest = min(fastest, (now - sent, (now + sent) / 2 - theirs))
        if start:
            return float(start + fastest[1])
        time.sleep(INTERVAL_S if now - sent < INTERVAL_S else 0)
    sys.exit(f"{first} gave no start time")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", help="the first host's IPv4 address")
    parser.add_argument("--hosts", type=int, required=True, help="how many there are")
    parser.add_argument("--host", type=int, required=True, help="this one's place, from 0")
    parser.add_argument("--lead", type=float, default=20, help="seconds allowed for converging")
    parser.add_argument("--wait", type=float, default=60, help="seconds to wait for the other hosts")
    arguments = parser.parse_args()
    deadline = time.time() + arguments.wait
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sock:
        sock.settimeout(INTERVAL_S)
        if arguments.host == 0:
            sock.bind((arguments.first, PORT))
            print(pick(sock, arguments.hosts, arguments.lead, deadline))
        else:
            print(ask(sock, arguments.first, arguments.host, deadline))


if __name__ == "__main__":
    main()
