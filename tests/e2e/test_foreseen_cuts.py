"""A change or a command that would cut a link says so in time."""
from routers import wait_for
from test_safe_changes import WRONG, dry_run, try_for


def test_a_dry_run_names_a_neighbor_that_cannot_encrypt(network, released):
    a, _, c = network.build("ab ac")
    c.bin_dir = released("0.8.0")
    network.start()
    for port in a.config["port"]:
        port["encrypt"] = True
    assert [link["port"] for link in dry_run(a)["links_down"]] == [2]
    a.reload()
    assert [port["port"] for port in a.ask("neighbors") if port["counters"]["times_down"]] == [2]


def test_a_wrong_first_key_shows_during_its_trial_on_encrypted_links(network, released):
    a, b, c = network.build("ab bc")
    a.bin_dir = released("0.9.0")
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
