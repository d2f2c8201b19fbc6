"""Each host tells all hosts, a hundred times a second, the time on its clock and how far it is in the ordeal.

Nothing acts on these datagrams. In the captures they show how the clocks differ, when each event was played,
and when a host or the way between two hosts failed: so faults made from outside need not be declared.
"""
import os
import secrets
import socket
import struct
import threading
import time
from collections import namedtuple
from contextlib import suppress

WITNESS_PORT, PERIOD_S = 6999, 0.01
BOOTING = -1

# A `life` is one run of the command on a host. It has `played` so many events, and is `busy` with the next.
# `zero` is what its wall clock now makes of time 0.
Witness = namedtuple("Witness", "place life serial played busy time zero")
LAYOUT = struct.Struct("<HQIi?dd")


def take_priority():
    """Busy routers must not starve this thread, or they would be excused as a stalled host."""
    os.sched_setscheduler(0, os.SCHED_OTHER | os.SCHED_RESET_ON_FORK, os.sched_param(0))
    os.setpriority(os.PRIO_PROCESS, 0, -20)


class Clock:
    """Seconds since time 0. Setting the wall clock does not move it."""

    def __init__(self, now):
        self._zero = time.monotonic() - now

    def now(self):
        return time.monotonic() - self._zero

    def sleep_until(self, moment):
        time.sleep(max(0, moment - self.now()))


class Witnessing:
    def __init__(self, hosts, place, zero):
        self.hosts, self.place, self.life = hosts, place, secrets.randbits(64)
        self._serial, self._progress, self._lock = 0, (BOOTING, False), threading.Lock()
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.bind((hosts[place], WITNESS_PORT))
        self.clock = self._join(Clock(time.time() - zero))
        self._socket.setblocking(False)

    def _join(self, own):
        """A host that boots with a wrong date takes the time of those that are already running."""
        self._socket.settimeout(10 * PERIOD_S)
        with suppress(TimeoutError):
            heard = Witness(*LAYOUT.unpack(self._socket.recv(LAYOUT.size)))
            if abs(heard.time - own.now()) > 2:
                return Clock(heard.time)
        return own

    def start(self):
        if len(self.hosts) > 1:
            take_priority()
        threading.Thread(target=self._repeat, daemon=True).start()

    def _repeat(self):
        if len(self.hosts) > 1:
            take_priority()
        while True:
            self.tell()
            time.sleep(PERIOD_S)

    def tell(self, played=None, busy=False):
        with self._lock:
            self._progress = self._progress if played is None else (played, busy)
            self._serial += 1
            datagram = LAYOUT.pack(self.place, self.life, self._serial, *self._progress, *self._read_clocks())
            for host in self.hosts:
                with suppress(OSError):  # no route, in a partition
                    self._socket.sendto(datagram, (host, WITNESS_PORT))

    def _read_clocks(self):
        while True:
            now, wall = self.clock.now(), time.time()
            if self.clock.now() - now < 0.0002:
                return now, wall - now
