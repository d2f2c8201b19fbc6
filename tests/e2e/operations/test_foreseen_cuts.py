"""A change or a command that would cut a link says so in time."""
import copy
import json
import random

from routers import wait_for
from test_safe_changes import WRONG, dry_run, try_for


def test_a_wrong_first_key_shows_during_its_trial_on_encrypted_links(network, released):
    a, b, c = network.build("ab bc")
    a.bin_dir = released("0.10.0")
    for port in b.config["port"]:
        port["encrypt"] = True
    network.start()
    new_key = {"id": 2, "secret": WRONG}
    b.config["key"].insert(0, new_key)
    try_for(600, b)
    for number in 1, 2:
        b.wait_for_log(f"port {number} will go down")
    wait_for(lambda: b.run("show", "neighbors").stdout.count("no_keys") == 2, "the cause to show")
    for router in a, c:
        router.config["key"].append(new_key)
        router.reload()
    wait_for(lambda: "no_keys" not in b.run("show", "neighbors").stdout, "the cause to clear")


def test_a_neighbor_names_no_link_if_a_silent_port_has_its_id_too(network):
    a, b = network.build("ab")
    a.config["port"].append(
        {"number": 2, "neighbor": f"{network.subnet}.22:7000", "neighbor_port": 2, "neighbor_id": b.number})
    network.start(converge=False)
    wait_for(lambda: a.ask("status")["reachable_routers"] == 2, "the first link")
    result = a.run("drain", "--neighbor", "b", check=False)
    assert result.returncode == 2 and "ports 1, 2 all lead to" in result.stderr


def edit_at_random(draw, config, fresh):
    port = draw.choice(config["port"] or [{}])
    table, key, values = draw.choice([
        (port, "cost", [5, 10, 16777215, 0]), (port, "mtu_bytes", [1400, 1500]),
        (port, "encrypt", [True, False]),
        (port, "drained", [True, False]), (port, "standby", [True, False]),
        (port, "capacity_mbps", [10, 1000]),
        (port, "neighbor_id", [2, 3]), (port, "neighbor_port", [1, 7]), (port, "interface", ["lo"]),
        (port, "key_ids", [[1], [5]]), (port, "tags", [["sea"], []]), (port, "description", ["x", "y"]),
        (config, "port", [config["port"][:1], copy.deepcopy(fresh["port"])]),
        (config, "key", [fresh["key"], [*fresh["key"], {"id": 2, "secret": WRONG}]]),
        (config, "name", ["a", "z"]), (config, "drained", [True, False]),
        (config, "fast_reroute", [True, False]),
        (config, "prefixes", [["10.1.0.0/16"], ["10.77.0.0/16"]]), (config, "workers", [1, 2]),
        (config, "paths", [{"max_paths": 2}, {"max_paths": 4}]),
        (config["timers"], "dead_ms", [4000, 6000, 1]),
        (config["access"], "mtu_bytes", [1500, 3000]),
        (config["access"], "source_check", ["off", "feasible"])])
    table[key] = draw.choice(values)


def test_dry_runs_foretell_drawn_reloads(network):
    draw = random.Random(1)
    a, _, _ = network.build("ab ac")
    network.start()
    fresh = copy.deepcopy(a.config)
    outcomes = set()
    for _ in range(30):
        earlier = copy.deepcopy(a.config)
        if draw.random() < 0.2:
            a.run(draw.choice(["drain", "undrain"]))
        for _ in range(draw.randint(1, 3)):
            edit_at_random(draw, a.config, fresh)
        a.write()
        in_force = a.json("show", "config")
        downs = {port["port"]: port["counters"]["times_down"] for port in a.ask("neighbors")}
        foretold = a.run("reload", "--dry-run", "--json", check=False)
        assert a.json("show", "config") == in_force
        assert a.run("reload", check=False).returncode == foretold.returncode, a.config
        answer = {"changes": [], "links_down": []} if foretold.returncode else json.loads(foretold.stdout)
        kept = {port["port"] for port in a.ask("neighbors")
                if port["counters"]["times_down"] == downs[port["port"]]}
        assert {link["port"] for link in answer["links_down"]} == downs.keys() - kept, str(answer)
        assert bool(answer["changes"]) == (a.json("show", "config") != in_force), str(answer)
        outcomes.add((foretold.returncode, bool(answer["links_down"])))
        if foretold.returncode:
            a.config = earlier
        assert dry_run(a)["changes"] == []
        if answer["links_down"]:
            a.config["port"] = copy.deepcopy(fresh["port"])
            a.reload()
            wait_for(lambda: a.ask("status")["links_up"] == 2, "both links to return")
    assert outcomes == {(0, False), (0, True), (1, False)}
