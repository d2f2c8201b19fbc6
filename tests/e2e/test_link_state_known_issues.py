"""What users are owed, and link state does not give yet. The README's known issues describe each."""
import time

import pytest

from customers import Relay


class Owed(Exception):
    """So that no other failure passes for the known one."""


@pytest.mark.xfail(strict=True, raises=Owed, reason="no configuration names the router at a port's far end")
def test_whoever_takes_the_addresses_of_two_absent_routers_cannot_join_their_neighbors(network):
    """The relay has no key. It has the address of a's neighbour, and that of d's."""
    a, d = network.add("a"), network.add("d")
    Relay(a, d)
    network.start(converge=False)
    end = time.monotonic() + 30
    while time.monotonic() < end:
        if a.port(1)["status"] == "up":
            raise Owed("a and d have a link")
        time.sleep(0.02)
