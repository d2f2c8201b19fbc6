"""reload --dry-run and --confirm, show config, and systemd's watchdog."""
import os
import secrets
import socket
import time
import tomllib

import pytest

from routers import SECRET, toml_text, wait_for
from test_short_of_cpu import worker_held

WRONG = "7b" * 16 + "19" * 16


def use_key(router, secret):
    router.config.pop("key", None)
    router.config["key_file"] = f"{router.name}.keys"
    file = router.network.folder / router.config["key_file"]
    file.touch(mode=0o600)
    file.write_text(toml_text({"key": [{"id": 1, "secret": secret}]}))


def try_for(seconds, router):
    router.write()
    router.run("reload", "--confirm", seconds)


def dry_run(router):
    router.write()
    return router.json("reload", "--dry-run")


@pytest.mark.sanitized
def test_a_wrong_key_that_cuts_a_router_off_is_foreseen_and_undone_for_good(network):
    a, b, _ = network.build("ab ac bc")
    use_key(a, SECRET)
    network.start()
    use_key(a, WRONG)
    assert [link["neighbor"]["name"] for link in dry_run(a)["links_down"]] == ["b", "c"]
    said = a.run("reload", "--dry-run").stdout + a.run("show", "config").stdout + str(dry_run(a))
    assert "key 1: secret changes" in said and SECRET[:8] not in said and WRONG[:8] not in said
    assert b.counter("rejected", "bad_tag") == 0

    try_for(600, a)
    wait_for(lambda: a.ask("status")["links_up"] == 0, "the links to fail")
    assert (a.state / "fallback.toml").stat().st_mode & 0o077 == 0
    try_for(1, a)
    network.converge()
    kinds = [event["kind"] for event in a.ask("events")]
    assert kinds.index("reloaded_on_trial") < kinds.index("reload_undone")
    assert a.run("confirm", check=False).returncode == 1

    a.kill()
    network.start()
    assert len(dry_run(a)["links_down"]) == 2


def test_a_restart_undoes_a_trial_until_the_file_is_edited(network):
    a, _ = network.build("ab")
    network.start()
    a.config["port"][0]["cost"] = 20
    try_for(600, a)
    a.config["port"][0]["cost"] = 25
    for _ in range(2):
        a.kill()
        a.start()
        assert a.port(1)["cost"] == 10
        wait_for((a.state / "undone").exists, "the trial to be marked as undone")
    a.config["port"][0]["cost"] = 30
    a.kill()
    a.start()
    assert a.port(1)["cost"] == 30 and not (a.state / "fallback.toml").exists()


@pytest.mark.sanitized
def test_a_confirmed_change_outlasts_its_deadline_and_a_restart(network):
    a, _ = network.build("ab")
    network.start()
    a.config["port"][0]["cost"] = 20
    try_for(600, a)
    assert 500 < a.ask("status")["confirm_within_s"] <= 600
    assert "on trial" in a.run("reload", check=False).stderr
    a.ask("reload", confirm_within_s=3)
    a.run("confirm")
    time.sleep(3)
    assert a.port(1)["cost"] == 20 and a.ask("status")["confirm_within_s"] is None
    a.kill()
    a.start()
    assert a.port(1)["cost"] == 20


def test_undoing_goes_back_past_every_trial_and_keeps_the_operators_commands(network):
    a, *_ = network.build("ab ac ad")
    network.start()
    a.run("cost", "--port", 1, 50, "--no-wait")
    a.run("drain", "--port", 3, "--no-wait")
    a.config["port"][0]["cost"] = 20
    try_for(600, a)
    a.run("cost", "--port", 2, 70, "--no-wait")
    del a.config["port"][2]
    try_for(1, a)
    a.wait_for_log("a reload was not confirmed")
    ports = a.json("show", "config")["port"]
    assert [(port["cost"], "drained" in port) for port in ports] == [(50, False), (70, False), (10, True)]
    a.kill()
    a.start()
    assert a.port(3)["drained"]


def test_a_disk_that_hangs_cannot_keep_a_trial_in_force(network):
    a, _ = network.build("ab")
    network.start()
    a.config["port"][0]["cost"] = 20
    try_for(2, a)
    a.file.unlink()
    os.mkfifo(a.file)
    a.hang_up()
    wait_for(lambda: a.json("show", "config")["port"][0]["cost"] == 10, "the trial to be undone")


def test_no_trial_begins_unless_its_undoing_is_on_the_disk(network):
    a, _ = network.build("ab")
    a.state.touch()
    network.start()
    a.config["port"][0]["cost"] = 20
    a.write()
    assert a.run("reload", "--confirm", 60, check=False).returncode == 1
    assert a.port(1)["cost"] == 10
    a.reload()
    assert a.port(1)["cost"] == 20


def test_a_dry_run_names_exactly_the_links_that_the_reload_takes_down(network):
    a, *_ = network.build("ab ac ad ae af")
    network.start()
    assert a.run("reload", "--dry-run").stdout == "nothing would change\n"
    ports = a.config["port"]
    ports[0].update(cost=30, description="Fibre", neighbor_id=2, capacity_mbps=100)
    ports[1]["mtu_bytes"] = 1400
    ports[2]["neighbor_id"] = 9
    ports[3]["neighbor_port"] = 7
    del ports[4]
    a.config["prefixes"][0] = "10.9.0.0/16"
    a.config["timers"]["dead_ms"] = 5000
    foreseen = [link["port"] for link in dry_run(a)["links_down"]]
    text = a.run("reload", "--dry-run").stdout
    for line in ["port 1: cost 10 -> 30", "port 2: mtu_bytes default -> 1400", "timers.dead_ms 4000 -> 5000",
                 'prefixes: withdraws ["10.1.0.0/16"], adds ["10.9.0.0/16"]',
                 "the link on port 5 to f would go down: its port is removed"]:
        assert line in text.splitlines()
    a.reload()
    fallen = [port["port"] for port in a.ask("neighbors") if port["counters"]["times_down"]]
    assert foreseen == fallen + [5] == [2, 3, 4, 5]

    a.config["key"].append({"id": 2, "secret": WRONG})
    assert dry_run(a)["links_at_risk"] == []
    a.config["key"].reverse()
    assert "must already have key 2" in dry_run(a)["links_at_risk"][0]["reason"]
    a.config["workers"] = 2
    a.write()
    refusal = a.run("reload", "--dry-run", check=False)
    assert refusal.returncode == 1 and "needs a restart" in refusal.stderr


def test_show_config_gives_what_is_in_force_and_not_the_file(network):
    a, _ = network.build("ab")
    a.config["port"][0]["description"] = 'Łódź "1"'
    network.start()
    a.config["port"][0]["cost"] = 99
    a.write()
    text, settings = a.run("show", "config").stdout, a.json("show", "config")
    assert tomllib.loads(text) == settings
    assert settings["port"] == [a.config["port"][0] | {"cost": 10}]
    assert settings["key"] == [{"id": 1}] and settings["prefixes"] == a.config["prefixes"]


@pytest.mark.parametrize("thread", ["data", pytest.param("host", marks=pytest.mark.root)])
def test_the_watchdog_is_fed_only_while_the_router_works(network, thread):
    systemd = network.own(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
    name = secrets.token_hex(8)
    systemd.bind("\0" + name)
    systemd.settimeout(30)
    a, _ = network.build("ab")
    if thread == "host":
        a.config["kernel"] = {"advertise_table": 7}
    a.start(env=os.environ | {"NOTIFY_SOCKET": "@" + name, "WATCHDOG_USEC": "400000"})
    assert [systemd.recv(100) for _ in range(4)] == [b"READY=1"] + 3 * [b"WATCHDOG=1"]
    network.start()
    with worker_held(a, thread):
        systemd.settimeout(1)
        with pytest.raises(TimeoutError):
            for _ in range(50):
                systemd.recv(100)
        assert a.ask("status")
    systemd.settimeout(30)
    assert systemd.recv(100) == b"WATCHDOG=1"


def test_show_config_tells_of_drained_prefixes(network):
    a = network.add("a")
    network.start()
    for command, is_drained in ("drain", True), ("undrain", False):
        a.run(command, "--prefixes", "--no-wait")
        assert ("prefixes are drained" in a.run("show", "config").stdout) == is_drained
        assert a.json("show", "config").get("prefixes_drained", False) == is_drained
