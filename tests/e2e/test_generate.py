"""Routers run from the files that `plantain config generate` writes."""
import json

from routers import PORT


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
    network.plantain("config", "check", *(network.folder / file["file"] for file in files))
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
