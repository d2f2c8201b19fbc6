"""A link's repairs leave IPv4 fragments in an order in which Linux joins them."""
from itertools import pairwise

from circuits import paused
from customers import Customer, Relay
from raw_packets import UDP, Ends
from routers import wait_for


def test_a_repaired_fragment_stays_near_enough_for_linux_to_join_it(network):
    a, b = network.add("a"), network.add("b")
    relay, lost = Relay(a, b), []
    relay.alter = lambda datagram: lost.append(datagram) if b"<7>" in datagram and not lost else datagram
    network.start()
    sender, receiver, ends = Customer(a), Customer(b), Ends("10.1.0.1", "10.2.0.1")
    bodies = [ends.udp(1, b"<%d>" % number * 1500) for number in range(7, 40)]
    bodies[0] = bodies[0].replace(b"<7>", b"[7]", 1200)
    pieces = [piece for n, body in enumerate(bodies) for piece in ends.fragments(UDP, body, n, 1200)]
    for _ in range(5):  # A host that stalls the sender lets the repair catch up.
        lost.clear()
        receiver.received.clear()
        with paused(a):
            for first in range(0, len(pieces), 40):
                sender.send_raw(b"".join(pieces[first:first + 40]))
        wait_for(lambda: len(receiver.received) == len(pieces), "every piece")
        places = [n for n, piece in enumerate(receiver.received) if b"<7>" in piece or b"[7]" in piece]
        assert max(later - earlier for earlier, later in pairwise(places)) <= 64  # ipfrag_max_dist
