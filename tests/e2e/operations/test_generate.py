"""Routers run from the files that `plantain config generate` writes."""
import json
import re
import subprocess

import pytest

from routers import PORT
from test_plan_inputs import link, live_map


def generate(network, links):
    names = sorted(set(links) - {" "}, reverse=True)
    topology, inventory = network.folder / "net.json", network.folder / "inventory.toml"
    topology.write_text(json.dumps({"routers": [{"name": name} for name in names],
                                    "links": [{"a": a, "b": b} for a, b in links.split()]}))
    inventory.write_text("".join(
        f'[[router]]\nname = "{name}"\nlisten = "{network.subnet}.{ord(name) - ord("a") + 1}:{PORT}"\n'
        for name in names))
    files = json.loads(network.plantain("config", "generate", topology, "--inventory", inventory,
                                        "-o", network.folder, "--json").stdout)
    network.plantain("config", "check", *set(network.folder.glob("*.toml")) - {inventory})
    return {file["router"]: file["outcome"] for file in files}


def test_a_running_network_follows_an_edit_of_its_topology(network):
    generate(network, "ab bc ca")
    a, b, c = (network.adopt(name) for name in "abc")
    network.start()
    a.run("ping", "c")
    assert a.route_to(c) == ["a"]

    outcomes = generate(network, "ad dc ab bc")
    assert outcomes == {"a": "changed", "b": "unchanged", "c": "changed", "d": "created"}
    a.reload()
    c.reload()
    d = network.adopt("d")
    network.start()

    assert [port["port"] for port in a.ask("neighbors")] == [1, 3]
    assert (a.route_to(b), a.route_to(c), a.route_to(d)) == (["a"], ["a", "b"], ["a"])
    d.run("ping", "b")


def test_the_folder_passes_the_check_after_a_router_is_retired(network):
    generate(network, "ab bc cd")
    assert generate(network, "ab bc")["d"] == "retired"


@pytest.mark.parametrize("form", [[], ["--json"]])
def test_a_dry_run_says_what_the_run_then_does_and_writes_nothing(plantain, tmp_path, form):
    topology, inventory, folder = tmp_path / "net.json", tmp_path / "inventory.toml", tmp_path / "new/configs"

    def everything():
        return {file: (file.stat().st_mtime_ns, file.is_file() and file.read_bytes())
                for file in [tmp_path, *tmp_path.rglob("*")]}

    for links, wires, words, code in [
            ("ab bc", "0", [], 0), ("ab bc", "0", [], 0), ("ab bc", "1", ["--link-keys"], 0),
            ("ab bc", "1", ["--roll-keys", "drop"], 2), ("ab bc", "1", ["--roll-keys", "use"], 0),
            ("ab ab", "10", [], 0), ("ab ab bc cd", "10", ["--for-service"], 0)]:
        topology.write_text(json.dumps({"routers": [{"name": name} for name in sorted(set(links) - {" "})],
                                        "links": [{"a": a, "b": b} for a, b in links.split()]}))
        inventory.write_text("".join(f'[[link]]\nname = ["a", "b", {n}]\ninterfaces = ["a{w}", "b{w}"]\n'
                                     for n, w in enumerate(wires)))
        command = ["config", "generate", topology, "--inventory", inventory, "-o", folder, *words, *form]
        before = everything()
        dry = plantain(*command, "--dry-run", check=False)
        assert everything() == before
        real = plantain(*command, check=False)
        assert (dry.returncode, real.returncode, dry.stdout) == (code, code, real.stdout)
        assert re.sub("dry run: .*\n", "", dry.stderr) == real.stderr


def test_an_inventory_gives_dotted_keys_to_each_of_4200_routers(plantain, tmp_path):
    names = [f"r{n}" for n in range(4200)]
    (tmp_path / "net.json").write_text(json.dumps({
        "routers": [{"name": name} for name in names],
        "links": [{"a": a, "b": b} for a, b in zip(names, names[1:])]}))
    (tmp_path / "inventory.toml").write_text("".join(
        f'[[router]]\nname = "{name}"\ntun = "pl0"\ncapture.circuits = ["eth1"]\n'
        'kernel.advertise_table = 100\ntimers.dead_ms = 2000\ntimers.beat_ms = 20\n' for name in names))
    result = plantain("config", "generate", "net.json", "--inventory", "inventory.toml", "--dry-run",
                      cwd=tmp_path)
    assert result.stdout.endswith("4200 created\n")


def test_changes_whose_list_was_lost_are_listed_again(network, bin_dir):
    generate(network, "ab bc")
    topology = network.folder / "net.json"
    topology.write_text(topology.read_text().replace('"b": "b"', '"b": "b", "cost": 77'))
    command = ["config", "generate", topology, "-o", network.folder]
    with open("/dev/full", "w") as full:
        assert subprocess.run([bin_dir / "plantain", *command], stdout=full).returncode == 2
    assert network.plantain(*command).stdout.endswith("2 changed, 1 unchanged\n")
    assert network.plantain(*command).stdout == "3 unchanged\n"


@pytest.mark.parametrize("option, path, message", [
    ("-o", "net.json", "net.json: Not a directory"),
    ("-o", "net.json/configs", "net.json/configs: Not a directory"),
    ("-o", "", "--output: must not be empty"),
    ("--inventory", "", "--inventory: must not be empty")])
def test_an_unusable_path_is_named(network, plantain, option, path, message):
    generate(network, "ab")
    result = plantain("config", "generate", "net.json", option, path, cwd=network.folder, check=False)
    assert result.returncode == 2 and message in result.stderr


def test_a_live_maps_drain_becomes_no_lasting_cost(plantain, tmp_path):
    file = tmp_path / "live.json"
    live = live_map([link(10, 100)])
    file.write_text(json.dumps(live))
    plantain("topology", "convert", file)
    live["routers"][0]["drained"] = True
    file.write_text(json.dumps(live))
    for command in ("topology", "convert"), ("config", "generate"):
        result = plantain(*command, file, check=False, cwd=tmp_path)
        assert result.returncode == 2 and "drain" in result.stderr.replace(str(file), "")


def test_a_port_number_that_is_given_anew_inherits_nothing(network):
    generate(network, "ab bc cd ac")
    file, numbering = network.folder / "a.toml", network.folder / "network.numbering"
    file.write_text(file.read_text().replace("number = 2\n", "number = 2\ndrained = true\n"))
    generate(network, "ab bc cd")
    lines = numbering.read_text().splitlines(keepends=True)
    numbering.write_text("".join(line for line in lines if not re.search(r"(\w) = 4, \1_port = 2", line)))
    generate(network, "ab bc cd ad")
    assert "number = 2\n" in file.read_text() and "drained = true" not in file.read_text()


def test_a_capacity_may_move_from_the_inventory_to_the_map(network):
    topology, inventory = network.folder / "net.json", network.folder / "inventory"
    for in_map, given in ({}, 1000), ({}, 100), ({"capacity_mbps": 1000}, None):
        topology.write_text(json.dumps({"routers": [{"name": "a"}, {"name": "b"}],
                                        "links": [{"a": "a", "b": "b", **in_map}]}))
        inventory.write_text("[[link]]\nname = ['a', 'b']\n" + (f"capacity_mbps = {given}" if given else ""))
        network.plantain("config", "generate", topology, "--inventory", inventory, "-o", network.folder)
    assert "capacity_mbps = 1000" in (network.folder / "a.toml").read_text()
