"""Routers older than 0.10.0 are refused as neighbours, and named anywhere else."""
import pytest

from customers import Relay
from routers import wait_for
from test_later_releases import ADVERT, Interpreter, advert, item, say_once

TOO_OLD = "that router runs a release older than 0.10.0"
# Offers from port 1 of router 2 to a port 1, under the tests' key. Each is from its own release's encoder.
OFFERS = {
    "wire-1": "0101010100000000000000000000000001010200604fb8d2e5913c7a0000000000000000dc05"
              "14300b47987a502ed68fa4166e67708f",
    "0.8.0": "0201010100000000000000000000000001010200604fb8d2e5913c7a0000000000000000dc05"
             "01010000000000000000000000000000e6f2327c4db4a914ac4a82f04784acd2",
    "0.9.0": "0201010100000000000000000000000001010200604fb8d2e5913c7a0000000000000000dc05"
             "f33f00000000000000000000000000002d28589d999e2363fc08c28384b59c77"}


@pytest.mark.parametrize("release, words, status", [
    ("wire-1", "it has wire version 1, and this router speaks version 2", "down"),
    ("0.8.0", TOO_OLD, "down (old_release)"), ("0.9.0", TOO_OLD, "down (old_release)")])
def test_an_old_neighbor_is_refused_until_it_is_upgraded(network, released, release, words, status):
    new, old = network.add("new"), network.add("old")
    line = Relay(old, new)
    new.start()
    wait_for(lambda: line.send_as_a(0, bytes.fromhex(OFFERS[release])) or words in new.log(), "the refusal")
    assert status in new.run("show", "neighbors").stdout
    assert new.counter("rejected", "unproven_offer") == 0, "it was answered"
    old.bin_dir = released("0.10.0")
    network.start()
    assert new.port(1)["status"] == "up" and "old_release" not in new.run("show", "neighbors").stdout


def test_an_old_router_elsewhere_is_named_until_it_is_retired(network, released):
    a, b, c = (network.add(name) for name in "abc")
    a.bin_dir = b.bin_dir = released("0.10.0")
    interpreter = Interpreter(a, b)
    network.link(b, c)
    network.start()
    assert c.ask("status")["old_routers"] == []
    say_once(interpreter, a, item(ADVERT, advert(99, 0, 1, bytes(4))))
    c.wait_for_log("a release older than 0.10.0 is on router 99")
    assert "older than 0.10.0: [99]" in c.run("show", "status", check=False).stdout
    c.run("retire", 99)
    c.wait_for_log("no router is older than 0.10.0 now")
    assert c.ask("status")["old_routers"] == []
