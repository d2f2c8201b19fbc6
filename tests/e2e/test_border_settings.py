"""The settings of a router that meets BGP: in files, in the inventory and across reloads."""
import json
import tomllib

import pytest

from customers import Customer
from routers import toml_text


def test_the_source_check_can_be_turned_off_and_on_by_reloads(network):
    a, b = network.build("ab")
    network.start()
    sender, receiver = Customer(a), Customer(b)
    for number, check in enumerate(["feasible", "off", "feasible"]):
        a.config["access"]["source_check"] = check
        a.reload()
        sender.send(receiver.address, b"stranger %d" % number, source="203.0.113.1")
        sender.send(receiver.address, b"own %d" % number)
        receiver.wait_for(b"own %d" % number)
    assert receiver.received == [b"own 0", b"stranger 1", b"own 1", b"own 2"]


@pytest.fixture
def generate(plantain, tmp_path):
    """Returns the file of router a, whose entry in the inventory has these settings."""
    (tmp_path / "two.json").write_text(json.dumps({"routers": [{"name": "a"}, {"name": "b"}],
                                                   "links": [{"a": "a", "b": "b"}]}))

    def run(**entry):
        (tmp_path / "inventory.txt").write_text("[[router]]\n" + toml_text({"name": "a", **entry}))
        plantain("config", "generate", "two.json", "--inventory", "inventory.txt", "-o", ".", cwd=tmp_path)
        plantain("config", "check", "a.toml", "b.toml", cwd=tmp_path)
        return tomllib.loads((tmp_path / "a.toml").read_text())

    return run


def test_the_inventory_sets_and_changes_the_source_check(generate):
    assert "access" not in generate()
    assert generate(tun="pl0", source_check="off")["access"] == {"tun": "pl0", "source_check": "off"}
    assert generate(tun="pl0")["access"]["source_check"] == "off"
    assert generate(source_check="feasible")["access"]["source_check"] == "feasible"
