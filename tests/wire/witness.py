"""Each host tells all hosts, a hundred times a second, the time on its clock and how far it is in the ordeal.

In the captures these datagrams show how the clocks differ, when each event was played,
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
SILENCE_S = 0.25  # a longer gap in the witnesses is a stalled host, or a severed way
MOST_HOSTS, MOST_OVERTAKEN = 64, 10

# A `life` is one run of the command on a host. It has `played` so many events, and is `busy` with the next.
# It hears nothing from the hosts whose bits are set in `silent`, and has missed a witness of those in
# `losing`: these stand in for a lost capture. `zero` is what its wall clock now makes of time 0.
Witness = namedtuple("Witness", "place life serial played busy silent losing time zero")
LAYOUT = struct.Struct("<HQIi?QQdd")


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


class Hearing:
    """Of one life of another host."""

    def __init__(self, serial):
        self.highest, self.missing = serial, set()

    def hear(self, serial):
        """Returns whether an earlier witness is now given up."""
        self.missing = self.missing.union(range(self.highest + 1, serial)) - {serial}
        self.highest = max(self.highest, serial)
        lost = {each for each in self.missing if each < self.highest - MOST_OVERTAKEN}
        self.missing -= lost
        return bool(lost)


class Witnessing:
    def __init__(self, hosts, place, zero):
        self.hosts, self.place, self.life = hosts, place, secrets.randbits(64)
        self._serial, self._progress, self._lock = 0, (BOOTING, False), threading.Lock()
        self._lives, self._last_heard = {}, [float("-inf")] * len(hosts)
        assert len(hosts) <= MOST_HOSTS, "too many hosts"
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
            datagram = LAYOUT.pack(self.place, self.life, self._serial, *self._progress, *self._listen(),
                                   *self._read_clocks())
            for host in self.hosts:
                with suppress(OSError):  # no route, in a partition
                    self._socket.sendto(datagram, (host, WITNESS_PORT))

    def _listen(self):
        losing = 0
        with suppress(BlockingIOError):
            while heard := Witness(*LAYOUT.unpack(self._socket.recv(LAYOUT.size))):
                self._last_heard[heard.place] = self.clock.now()
                hearing = self._lives.setdefault(heard.life, Hearing(heard.serial))
                losing |= hearing.hear(heard.serial) << heard.place
        since = self.clock.now() - SILENCE_S
        return sum((time < since) << place for place, time in enumerate(self._last_heard)), losing

    def _read_clocks(self):
        while True:
            now, wall = self.clock.now(), time.time()
            if self.clock.now() - now < 0.0002:
                return now, wall - now
