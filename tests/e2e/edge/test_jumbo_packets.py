"""Packets of up to 9,216 bytes."""
import json
import random
import tomllib

import pytest

from customers import Customer
from routers import wait_for

IPV6_AND_UDP = 48


def limit(router, other):
    return router.ask("routes", router=other.name)[0]["mtu_bytes"]


@pytest.mark.sanitized
def test_jumbos_cross_a_legacy_router_and_small_links_until_the_egress_takes_less(network):
    a, b, c = network.build("ab bc", legacy="b")
    b.config["port"][1]["mtu_bytes"] = 1280
    for edge in a, c:
        edge.config["access"]["mtu_bytes"] = 9216
    network.start()
    assert (limit(a, b), limit(a, c)) == (1500, 9216)
    sender, receiver = Customer(a), Customer(c)
    for size in 1501, 4200, 9000, 9216:
        payload = random.Random(size).randbytes(size - IPV6_AND_UDP)
        sender.send("fd00:3::1", payload, source="fd00:1::1")
        receiver.wait_for(payload)

    c.config["access"]["mtu_bytes"] = 4000
    c.reload()
    wait_for(lambda: limit(a, c) == 4000, "the new limit")
    sender.send("fd00:3::1", bytes(4001 - IPV6_AND_UDP), source="fd00:1::1")
    wait_for(lambda: sender.received, "an error")
    assert a.counter("drops", "too_big") == 1


@pytest.mark.parametrize("size", [1499, 9217])
def test_a_size_out_of_range_is_refused(network, size):
    router = network.add("a", access={"mtu_bytes": size})
    router.write()
    result = network.plantain("config", "check", router.file, check=False)
    assert result.returncode != 0 and "access.mtu_bytes" in result.stderr


def test_the_inventory_gives_the_size_and_changes_it(network):
    (network.folder / "two.json").write_text(json.dumps({"routers": [{"name": "a"}, {"name": "b"}],
                                                         "links": [{"a": "a", "b": "b"}]}))
    for size in 9000, 4000:
        (network.folder / "inventory.txt").write_text(f'[[router]]\nname = "a"\nmtu_bytes = {size}\n')
        network.plantain("config", "generate", "two.json", "--inventory", "inventory.txt", "-o", ".",
                         cwd=network.folder)
        assert tomllib.loads((network.folder / "a.toml").read_text())["access"]["mtu_bytes"] == size
