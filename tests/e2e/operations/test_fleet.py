"""`show database` tells which routers have another release, or other shared settings."""
import secrets

from routers import wait_for


def fleet(router):
    return {each["router"]["name"]: (each["release"], each["settings_digest"])
            for each in router.ask("database")}


def test_each_routers_release_is_shown_across_the_last_release(network, released, plantain):
    a, b, c = network.build("ab bc", legacy="c")
    b.bin_dir = released("0.10.0")
    network.start()
    release, digest = plantain("--version").stdout.split()[1], fleet(a)["a"][1]
    assert fleet(a) == fleet(c) == {"a": (release, digest), "b": ("0.10.0", None), "c": (release, digest)}
    for router, last_cells in (a, [release, digest]), (b, ["-", "-"]):
        assert router.run("show", "database").stdout.splitlines()[-1].split()[-2:] == last_cells
    b.stop()
    b.bin_dir = None
    network.start()
    assert fleet(a)["b"] == (release, digest)


def test_the_digest_follows_shared_settings_and_no_others(network):
    a, b = network.build("ab")
    network.start()
    seen = [fleet(a)["a"][1]]
    second_key = {"id": 2, "secret": secrets.token_hex(32)}
    for change in ({"timers": a.config["timers"] | {"dead_ms": 5000}}, {"fast_reroute": True},
                   {"class": [{"dscp": [46], "paths": "shortest"}]},
                   {"key": [*a.config["key"], second_key]}, {"key": [second_key, *a.config["key"]]}):
        b.config.update(change)
        b.reload()
        wait_for(lambda: fleet(a)["b"][1] not in seen, f"{change} to show")
        a.config.update(change)
        a.reload()
        wait_for(lambda: fleet(a)["a"] == fleet(a)["b"], "the digests to agree")
        seen.append(fleet(a)["a"][1])

    b.config.update(name="renamed", prefixes=["10.99.0.0/16"])
    b.config["port"][0]["cost"] = 77
    b.reload()
    assert wait_for(lambda: fleet(a).get("renamed"), "the new name")[1] == seen[-1]
