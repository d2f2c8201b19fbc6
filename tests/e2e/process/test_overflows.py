"""What a paused router's sockets had no room for is counted, under the socket's own name."""
import signal

import pytest

from customers import udp_socket
from routers import ACCESS_PORT, PORT, wait_for

# 48 MB, which is more than the largest buffer holds.
COUNT, JUNK = 40_000, bytes(1200)
OVERFLOWS = [("control", "socket_drops"), ("io", "socket_overflow"), ("io", "access_overflow")]


@pytest.mark.parametrize("port, overflow, refusals", [
    (PORT, ("control", "socket_drops"), "rejected"),
    (PORT + 1, ("control", "socket_drops"), "rejected"),
    (PORT + 2, ("io", "socket_overflow"), "data_rejected"),
    (ACCESS_PORT, ("io", "access_overflow"), "drops")], ids=["control", "beat", "data", "access"])
def test_each_datagram_is_either_read_or_counted_as_an_overflow(network, port, overflow, refusals):
    a = network.add("a")
    a.start()
    sender = network.own(udp_socket(a.host, 0))
    a.pause()
    for _ in range(COUNT):
        sender.sendto(JUNK, (a.host, port))
    a.process.send_signal(signal.SIGCONT)

    def accounted_for():
        return a.counter(*overflow) + sum(a.ask("counters")[refusals].values())

    wait_for(lambda: accounted_for() >= COUNT, "the router to read what waited")
    assert accounted_for() == COUNT
    assert [counter for counter in OVERFLOWS if a.counter(*counter) > 0] == [overflow]
