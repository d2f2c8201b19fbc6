"""A link that answers nothing is withdrawn, even while it has an excuse that keeps its session."""
import collections
import time

from customers import Customer, Relay, ip_packet
from routers import wait_for

DATA_CHANNEL, LARGE = 2, 1000


def test_it_is_withdrawn_while_the_neighbors_data_still_drains_from_a_deep_queue(network):
    a, b = network.add("a"), network.add("b")
    line, queue, is_jammed = Relay(b, a), collections.deque(), []
    network.start()

    def jam(datagram):
        if len(datagram) > LARGE:
            queue.append(datagram)
            is_jammed.append(True)
        return None if is_jammed else datagram

    def drain_and_look():
        line.send_as_a(DATA_CHANNEL, queue.popleft())
        time.sleep(0.3)
        return a.ask("status")["reachable_routers"] == 1

    line.alter = jam
    sender, receiver = Customer(b), Customer(a)
    for _ in range(2):
        sender.send_raw(ip_packet(sender.address, receiver.address, bytes(1400)) * 40)
    wait_for(lambda: len(queue) >= 35, "the queue to fill")
    wait_for(drain_and_look, "the link to be withdrawn")
    assert a.port(1)["status"] == "suspect"
