"""`plantain config check`, and the manual's hand-written network."""
import json
import os
import re
import signal
import subprocess

import pytest

from routers import wait_for


def check(network, *flags):
    for router in network.routers:
        router.write()
    files = [router.file for router in network.routers]
    return network.plantain("config", "check", *files, *flags, check=False)


def test_a_sound_network_passes(network):
    network.build("ab ab bc")
    result = check(network)
    assert (result.returncode, result.stdout, result.stderr) == (0, "3 files are good\n", "")


@pytest.mark.parametrize("spoil, message", [
    (lambda b: b.update(id=1), "id 1 is also that of"),
    (lambda b: b.update(listen=b["port"][0]["neighbor"][:-1] + "2"), "overlap the three UDP ports from"),
    (lambda b: b.update(name="a"), 'name "a" is also that of'),
    (lambda b: b.update(name="1"), 'name "1" is the id of'),
    (lambda b: b["access"].update(listen=b["listen"][:-1] + "1"), ":7000 of this router"),
    (lambda b: b["access"].update(listen="[::]:7002", peer="[::1]:9", allow_remote=True),
     "must not overlap access.listen [::]:7002"),
    (lambda b: b["access"].update(peer=b["access"]["listen"]), "leads back to this router, to access.listen"),
    (lambda b: b["access"].update(peer=b["listen"]), "leads back to this router, to the three UDP ports"),
    (lambda b: b.update(listen="0.0.0.0:7000"), "must not overlap the three UDP ports from 0.0.0.0:7000"),
    (lambda b: b.update(metrics=b["port"][0]["neighbor"]), "must not overlap metrics"),
    (lambda b: b.update(state_dir="./1.state/"), "must not overlap state_dir"),
    (lambda b: b.update(control_socket="1.sock"), "must not overlap control_socket"),
    (lambda b: b["port"][0].update(number=5), "2.toml has no port 1"),
    (lambda b: b["port"][0].update(neighbor_port=5), "does not lead back here"),
    (lambda b: b["port"][0].update(neighbor_id=7), "1.toml, whose id is 1"),
    (lambda b: b["port"][0].update(neighbor_id=7), "does not lead back here, but has neighbor_id 7"),
    (lambda b: b["port"][0].update(neighbor_id=2), "neighbor_id: is this router's own id"),
    (lambda b: b["port"][0].update(neighbor_id=0), "neighbor_id: must be a whole number"),
    (lambda b: b["port"][0].update(neighbor="192.0.2.1:7000", neighbor_id=1, neighbor_port=5),
     "1.toml has no port 5"),
    (lambda b: b["key"][0].update(secret="1234" * 16), "has another secret"),
    (lambda b: b.update(workers=0), "2.toml:6: workers: must be a whole number")])
def test_each_disagreement_is_named(network, spoil, message):
    spoil(network.build("ab")[1].config)
    result = check(network)
    assert result.returncode == 1 and message in result.stderr
    assert json.loads(check(network, "--json").stdout)["errors"] == result.stderr.splitlines()


@pytest.mark.parametrize("first, second, clashes", [
    ("192.0.2.1:7000", "192.0.2.2:7000", 0),
    ("0.0.0.0:7000", "0.0.0.0:7000", 0),
    ("192.0.2.1:7000", "192.0.2.1:7003", 5),
    ("127.0.0.1:7000", "[::1]:7000", 5)])
def test_only_routers_on_one_host_need_places_of_their_own(network, first, second, clashes):
    for name, listen in ("a", first), ("b", second):
        network.add(name, listen=listen, state_dir="/var/lib/plantain", control_socket="/run/plantain/s",
                    metrics="127.0.0.1:9100", access={"listen": "127.0.0.1:7100", "tun": "plantain0"})
    assert len(json.loads(check(network, "--json").stdout)["errors"]) == clashes


@pytest.mark.parametrize("of_a, of_b, of_c, taken", [
    ("10.1.0.0/16", "10.1.7.0/24", "", "2.toml: prefix 10.1.7.0/24 lies inside 10.1.0.0/16 of"),
    ("10.1.0.0/16", "10.1.0.0/17", "10.1.255.255/32", "would take its traffic, as would 1 more"),
    ("fd00:1::/32", "10.2.0.0/16", "fd00:1:2::/48", "3.toml: prefix fd00:1:2::/48 lies inside fd00:1::/32"),
    ("10.1.0.0/16 10.1.0.0/24", "0.0.0.0/0", "10.1.9.0/24", "10.1.9.0/24 lies inside 10.1.0.0/16"),
    ("10.1.0.0/16 10.1.7.0/24", "10.1.7.0/24", "10.2.0.0/16", None),
    ("10.1.0.0/16", "10.1.0.0/16 10.1.7.0/24", "", None),
    ("0.0.0.0/0 ::/0", "10.2.0.0/16", "fd00:3::/32", None),
    ("10.0.0.0/8", "a00::/16", "", None)])
def test_a_prefix_that_would_take_another_routers_traffic_is_named(network, of_a, of_b, of_c, taken):
    for router, prefixes in zip(network.build("ab bc"), (of_a, of_b, of_c)):
        router.config["prefixes"] = prefixes.split()
    result = check(network)
    assert result.returncode == len(result.stderr.splitlines()) == (1 if taken else 0)
    assert (taken or "") in result.stderr


def test_an_aggregate_excuses_only_the_prefixes_directly_inside_it(network):
    a, _, c = network.build("ab bc")
    a.config["prefixes"] = ["10.0.0.0/8"]
    assert check(network).returncode == 1
    assert check(network, "--aggregate", "10.0.0.0/8").returncode == 0
    assert check(network, "--aggregate", "10.0.0.1/8").returncode == 2
    c.config["prefixes"] = ["10.2.3.0/24"]
    assert "inside 10.2.0.0/16" in check(network, "--aggregate", "10.0.0.0/8").stderr


def errors_with_two_links(network, listen, *ends):
    """Each end is (a's address, b's address, a's interface)."""
    a, b = (network.add(name, listen=listen) for name in "ab")
    for near, far, interface in ends:
        ports = network.link(a, b)
        for port, own, other in zip(ports, (near, far), (far, near)):
            port.update(local_address=own, neighbor=f"[{other}]:7000" if ":" in other else f"{other}:7000")
            if interface:
                port["interface"] = interface
    return json.loads(check(network, "--json").stdout)["errors"]


@pytest.mark.parametrize("first, second, cause", [
    (("192.0.2.0", "192.0.2.1", None), ("192.0.2.2", "192.0.2.3", None), None),
    (("192.0.2.0", "192.0.2.1", "eth0"), ("192.0.2.0", "192.0.2.1", "eth1"), None),
    (("fe80::1", "fe80::2", "eth0"), ("fe80::1", "fe80::2", "eth1"), None),
    (("192.0.2.0", "192.0.2.1", None), ("192.0.2.0", "192.0.2.1", None), "both send to"),
    (("192.0.2.0", "192.0.2.1", "eth0"), ("192.0.2.0", "192.0.2.1", None), "both send to"),
    (("2001:db8::1", "2001:db8::2", "eth0"), ("2001:db8::1", "2001:db8::2", "eth1"), "both send to"),
    (("192.0.2.0", "192.0.2.1", "eth0"), ("192.0.2.2", "192.0.2.3", "eth0"), "both leave by eth0")])
def test_parallel_links_need_a_wire_each(network, first, second, cause):
    errors = errors_with_two_links(network, "[::]:7000" if ":" in first[0] else "0.0.0.0:7000", first, second)
    assert len(errors) == (2 if cause else 0)
    assert all(f"ports 1 and 2 would share a wire: {cause}" in error for error in errors)


def test_crossed_link_addresses_are_named(network):
    errors_with_two_links(network, "0.0.0.0:7000", ("192.0.2.0", "192.0.2.1", None),
                          ("192.0.2.2", "192.0.2.3", None))
    network.routers[0].config["port"][0]["local_address"] = "192.0.2.2"
    assert "does not lead back here" in check(network).stderr


def test_a_link_local_neighbour_needs_an_interface(network):
    port = {"number": 1, "neighbor": "[fe80::2]:7000", "neighbor_port": 1}
    network.add("a", listen="[::]:7000", port=[port])
    assert "is link-local, so the port needs an interface" in check(network).stderr


def test_a_map_may_name_its_routers_by_number(network):
    for name in "012":
        network.add(name)
    assert check(network).stdout == "3 files are good\n"


def test_keys_that_everyone_can_read_get_a_warning(network):
    a = network.add("a")
    a.write()
    a.file.chmod(0o644)
    result = check(network)
    assert result.returncode == 0 and "every user can read it" in result.stderr
    a.start()
    a.wait_for_log("every user can read it")


def test_the_manuals_three_routers_work_as_written(network, repository, bin_dir):
    page = (repository / "docs/reference/configuration.md").read_text()
    manual = page.replace("127.0.0.", f"{network.subnet}.")
    for text, name in re.findall(r"```toml\n(# (\w\.toml)\n.*?)```", manual, re.DOTALL):
        (network.folder / name).write_text(text)
    make_key, commands = re.findall(r"```sh\n(.*?)```", manual, re.DOTALL)[:2]
    # However slow this machine is.
    two_paths = "plantain show paths c -s a.sock | grep -q ^2"
    commands = commands.replace("sleep 2", f"until {two_paths}; do sleep 0.1; done")
    output = network.folder / "output"
    with output.open("w") as file:
        shell = subprocess.Popen(["bash", "-ec", make_key + commands + "wait"], cwd=network.folder,
                                 env={"PATH": f"{bin_dir}:{os.environ['PATH']}"}, stdout=file,
                                 start_new_session=True)
    try:
        wait_for(lambda: shell.poll() is not None, "the commands to finish", timeout=60)
    finally:
        if shell.returncode != 0:
            os.killpg(shell.pid, signal.SIGKILL)
    assert shell.returncode == 0 and "a:1 [b:2] c" in output.read_text()
