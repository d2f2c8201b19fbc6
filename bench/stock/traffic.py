"""Numbered UDP packets between customers, and what became of each. The kernel times their arrival."""
import socket
import struct
import time
from collections.abc import Callable, Sequence
from contextlib import suppress

from stock_network import StockNetwork, customer_address

FLOWS = 64
SO_TIMESTAMPNS, SO_RCVBUFFORCE = 35, 33
TOO_LATE_S = 0.5  # such a packet may count as lost


class Stream:
    def __init__(self, network: StockNetwork, kind: str, source: int, destination: int,
                 size: int = 100, flows: int = FLOWS, hosts: int = 1) -> None:
        """The source must have the addresses of so many hosts."""
        self.size = size
        self.sent_at: list[float] = []
        self.delays: dict[int, float] = {}  # by number
        self.duplicated = 0
        with network.customers[destination].entered():
            self._sink = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._sink.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self._sink.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
        self._sink.bind((customer_address(kind, destination), 0))
        with network.customers[source].entered():
            self._flows = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(flows)]
        for number, flow in enumerate(self._flows):
            flow.bind((customer_address(kind, source, 2 + number % hosts), 0))

    def send(self) -> None:
        number = len(self.sent_at)
        payload = struct.pack("I", number).ljust(self.size)
        self.sent_at.append(time.time())
        self._flows[number % len(self._flows)].sendto(payload, self._sink.getsockname())

    def receive(self) -> None:
        with suppress(BlockingIOError):
            while True:
                payload, ((_, _, stamp),), _, _ = self._sink.recvmsg(4, 64)
                (number,), (seconds, nanoseconds) = struct.unpack("I", payload), struct.unpack("ll", stamp)
                self.duplicated += number in self.delays
                self.delays.setdefault(number, seconds + nanoseconds / 1e9 - self.sent_at[number])

    def close(self) -> None:
        for each in self._sink, *self._flows:
            each.close()

    def lost(self) -> int:
        return len(self.sent_at) - len(self.delays)

    def outage_ms(self, start: float) -> int:
        """From `start` until the last lost packet was sent."""
        lost_at = [moment for number, moment in enumerate(self.sent_at) if number not in self.delays]
        return round(1000 * (max(lost_at, default=start) - start))


def play(streams: Sequence[Stream], pps: int, seconds: float,
         events: Sequence[tuple[float, Callable[[], object]]] = ()) -> list[float]:
    """Runs the events, which are in order, at their times. Returns when each began."""
    start = time.monotonic()
    began: list[float] = []
    for number in range(round(pps * seconds)):
        time.sleep(max(0, start + number / pps - time.monotonic()))
        if len(began) < len(events) and number / pps >= events[len(began)][0]:
            began.append(time.time())
            events[len(began) - 1][1]()
        for stream in streams:
            stream.send()
            if number % FLOWS == 0:
                stream.receive()
    end = time.monotonic() + TOO_LATE_S
    while any(stream.lost() for stream in streams) and time.monotonic() < end:
        time.sleep(0.05)
        for stream in streams:
            stream.receive()
    for stream in streams:
        stream.close()
    return began
