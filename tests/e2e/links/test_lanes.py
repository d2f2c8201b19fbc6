"""A link uses all the workers of either end (rule L15)."""
import select

import pytest

from customers import Customer, Relay
from routers import PORT, wait_for

DATA_CHANNEL, FIRST_DATA_KIND, LANES = 2, 64, 16


class Watcher(Relay):
    """Notes the lane and the source port of each data datagram from `a`."""

    def __init__(self, a, b):
        self.sources = set()
        super().__init__(a, b)

    def step(self):
        for ready in select.select(self.as_a + self.as_b, [], [], 0.05)[0]:
            datagram, (_, port) = ready.recvfrom(65535)
            channel = ready.getsockname()[1] - PORT
            if ready in self.as_a:
                self.as_b[channel].sendto(datagram, (self.a_host, PORT + channel))
                continue
            if channel == DATA_CHANNEL and datagram[1] >= FIRST_DATA_KIND:
                self.sources.add((datagram[1] % LANES, port))
            self.send_as_a(channel, datagram)


def lanes_and_ports(network, a, b):
    """Of 200 hosts' packets, which must all arrive both ways."""
    line = Watcher(a, b)
    network.start()
    near, far = Customer(a), Customer(b)
    for sender, receiver in (near, far), (far, near):
        for first in range(2, 202, 20):
            for host in range(first, first + 20):
                sender.send(receiver.address, b"%d" % host, source=f"10.{sender.router.number}.0.{host}")
            wait_for(lambda: len(receiver.received) == first + 18, "the packets")
    assert a.counter("data_rejected", "wrong_worker") == b.counter("data_rejected", "wrong_worker") == 0
    return line.sources


def test_one_worker_reaches_each_of_four_from_a_port_of_its_own(network):
    sources = lanes_and_ports(network, network.add("a"), network.add("b", workers=4))
    assert {lane % 4 for lane, _ in sources} == {0, 1, 2, 3}
    assert len({port for _, port in sources}) == len(sources) == 4


@pytest.mark.parametrize("workers", [(1, 4), (4, 1)])
@pytest.mark.parametrize("old", [0, 1])
def test_a_neighbor_of_0_10_0_keeps_a_lane_for_each_sending_worker(network, released, workers, old):
    routers = [network.add(name, workers=count) for name, count in zip("ab", workers)]
    routers[old].bin_dir = released("0.10.0")
    assert len(lanes_and_ports(network, *routers)) == 1
