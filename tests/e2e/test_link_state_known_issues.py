"""What users are owed, and link state does not give yet. The README's known issues describe each."""
import time

import pytest

from customers import Relay


class Owed(Exception):
    """So that no other failure passes for the known one."""


@pytest.mark.xfail(strict=True, raises=Owed, reason="emptied parts stay in every database")
def test_prefixes_that_were_withdrawn_cost_a_restart_nothing(network):
    owner, other = network.build("ab")
    own = owner.config["prefixes"]
    owner.config["prefixes"] = own + [f"172.16.{n >> 8}.{n & 255}/32" for n in range(30_000)]
    network.start()
    owner.config["prefixes"] = own
    owner.reload()
    network.converge()
    other.kill()
    network.start()
    if (fetched := other.counter("control", "adverts_stored")) > 50:
        raise Owed(f"it fetched {fetched} advertisements for four prefixes")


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
