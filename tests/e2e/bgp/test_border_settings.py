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


@pytest.mark.parametrize("entry", [{"install_table": 254}, {"install_table": 101, "follow_table": 102},
                                   {"kernel.follow_table": 102, "capture.destinations": ["10.0.0.0/8"]}])
def test_an_old_or_new_inventory_makes_a_border(generate, entry):
    for again in entry, entry, {}:
        made = generate(tun="pl0", source_check="off", **again)
        assert made["kernel"] == {"install_table": 254} and not made["capture"]["destinations"]


@pytest.mark.parametrize("top, end", [
    ("", "[kernel]\ninstall_table = 101\nfollow_table = 102  # BGP's\n"), ("kernel.follow_table = 102\n", ""),
    ("kernel = { follow_table = 102, install_table = 101 }\n", ""), ("kernel = {follow_table=102}\n", "")])
def test_an_old_borders_file_is_refused_until_it_is_generated_again(generate, plantain, tmp_path, top, end):
    generate(tun="pl0", source_check="off")
    file = tmp_path / "a.toml"
    file.write_text(top + file.read_text() + end)
    assert "config generate" in plantain("config", "check", file, check=False).stderr
    assert generate()["kernel"] == {"install_table": 254}


@pytest.mark.parametrize("access, kernel, cause", [
    ({}, {"install_table": 101}, "needs a tun"),
    ({"tun": "pl0"}, {"install_table": 255}, "the host's own addresses"),
    ({"tun": "pl0"}, {"install_table": 100001}, "for themselves"),
    ({"tun": "pl0"}, {"install_table": 7, "advertise_table": 7}, "must differ from advertise_table"),
    ({"tun": "pl0"}, {"install_table": 101}, "config generate"),
    ({"tun": "pl0"}, {"install_table": 254}, "[capture]"),
    ({"tun": "pl0", "tun_prefixes": ["10.1.0.0/24"]}, {"follow_table": 7}, "tun_prefixes"),
])
def test_tables_that_cannot_work_are_refused(network, access, kernel, cause):
    router = network.add("a", access=access, kernel=kernel)
    router.write()
    result = network.plantain("config", "check", router.file, check=False)
    assert result.returncode == 1 and cause in result.stdout + result.stderr


def test_the_inventory_sets_and_changes_the_source_check(generate):
    assert "access" not in generate()
    assert generate(tun="pl0", source_check="off")["access"] == {"tun": "pl0", "source_check": "off"}
    assert generate(tun="pl0")["access"]["source_check"] == "off"
    assert generate(source_check="feasible")["access"]["source_check"] == "feasible"
