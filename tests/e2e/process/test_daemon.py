"""plantaind on a host that is not kind to it, and at its limits."""
import fcntl
import ipaddress
import os
import resource
import subprocess

import pytest

from customers import Customer, lossless_traffic
from routers import PORT, wait_for


def store_sequence(router, number):
    router.state.mkdir(exist_ok=True)
    (router.state / "sequence").write_text(f"plantain sequence 1\n{number:020}\n")


def stored_sequence(router):
    file = router.state / "sequence"
    lines = file.read_text().splitlines() if file.exists() else []
    return int(lines[1]) if len(lines) == 2 else 0


def advertised(observer, router):
    return observer.ask("database", router=router.name)[0]


def assert_restart_takes_effect(network, a, b, **options):
    """`a` comes back with a new cost, and `b` must prefer that to what it held."""
    before = advertised(b, a)
    a.kill()
    a.config["port"][0]["cost"] += 1
    a.start(**options)
    network.converge()
    after = advertised(b, a)
    assert after["links"][0]["cost"] == a.config["port"][0]["cost"] and after["sequence"] > before["sequence"]


def test_sequence_numbers_start_above_the_stored_reservation(network):
    a = network.add("a")
    network.start()
    reserved = wait_for(lambda: stored_sequence(a), "a reservation")
    assert reserved >= advertised(a, a)["sequence"]
    a.kill()
    a.config["lab"] = {"clock_offset_s": -10**9}
    network.start()
    assert advertised(a, a)["sequence"] >= reserved


@pytest.mark.parametrize("number", [2**64 - 1, 2**64 - 3, 2**63, 2**63 - 2, 2**62])
def test_a_stored_sequence_near_its_maximum_does_not_silence_the_router(network, number):
    a, b = network.build("ab")
    store_sequence(a, number)
    network.start()
    for cost in range(20, 25):
        a.run("cost", "--port", 1, cost, "--no-wait")
        wait_for(lambda: advertised(b, a)["links"][0]["cost"] == cost, "the new cost")
    assert_restart_takes_effect(network, a, b)


@pytest.mark.parametrize("content", [
    b"", b"plantain sequence 1\n12", b"plantain sequence 2\n" + b"0" * 20 + b"\n", b"\0\xff" * 5000
], ids=["empty", "cut short", "newer version", "noise"])
def test_a_damaged_state_file_is_logged_and_replaced(network, content):
    a, b = network.build("ab")
    network.start()
    wait_for(lambda: stored_sequence(a), "a reservation")
    (a.state / "sequence").write_bytes(content)
    assert_restart_takes_effect(network, a, b)
    a.wait_for_log("it is damaged")
    wait_for(lambda: (a.state / "sequence").stat().st_size == 41 and stored_sequence(a), "a new reservation")


def test_a_full_disk_is_logged_and_harmless(network):
    a, b = network.build("ab")
    a.state.mkdir()
    (a.state / "sequence").symlink_to("/dev/full")
    network.start()
    a.wait_for_log("No space left on device")
    assert_restart_takes_effect(network, a, b)
    wait_for(lambda: a.counter("control", "state_failures") > 0, "the failure to be counted")


@pytest.mark.sanitized
def test_a_limit_on_file_size_is_harmless(network):
    a, b = network.build("ab")
    network.start()
    # ThreadSanitizer writes a temporary file before main() if it can, and the limit would end it there.
    assert_restart_takes_effect(network, a, b, stderr=subprocess.DEVNULL,
                                env={**os.environ, "TMPDIR": str(network.folder / "absent")},
                                preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0)))
    wait_for(lambda: a.counter("control", "state_failures") > 0, "the failure to be counted")


@pytest.mark.root
def test_a_read_only_state_folder_is_logged_and_harmless(network):
    a, b = network.build("ab")
    network.start()
    wait_for(lambda: stored_sequence(a), "a reservation")
    read_only = ["unshare", "--mount", "sh", "-c", 'mount --bind -o ro "$0" "$0" && exec "$@"', a.state]
    assert_restart_takes_effect(network, a, b, wrapper=read_only)
    a.wait_for_log("Read-only file system")


def test_a_disk_that_never_answers_stops_neither_routing_nor_stopping(network):
    a, b = network.build("ab")
    a.state.mkdir()
    os.mkfifo(a.state / "sequence")
    network.start()
    a.wait_for_log("the disk does not answer")
    assert_restart_takes_effect(network, a, b)
    a.stop()


def test_a_log_that_nobody_reads_stalls_nothing(network):
    a, b = network.build("ab")
    reader, writer = map(network.own, map(os.fdopen, os.pipe(), ("rb", "wb")))
    os.write(writer.fileno(), bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    a.start(stderr=writer)
    network.start()
    for cost in range(1, 1201):
        a.ask("cost", port=1, cost=cost)
    wait_for(lambda: advertised(b, a)["links"][0]["cost"] == 1200, "the last cost")
    a.stop()


def test_a_second_copy_is_refused_and_leaves_the_first_alone(network, bin_dir):
    a, b = network.add("a"), network.add("b")
    a.start()
    b.config["control_socket"] = str(a.socket)
    b.write()
    for file, message in [(a.file, f"cannot listen on UDP {a.address}"),
                          (b.file, "another router is using it")]:
        result = subprocess.run([bin_dir / "plantaind", file], capture_output=True, text=True, timeout=30)
        assert result.returncode == 1 and message in result.stderr
    assert a.ask("status")["pid"] == a.process.pid


def test_a_file_in_the_control_sockets_place_is_not_deleted(network):
    a = network.add("a")
    a.socket.write_text("precious")
    a.launch()
    assert a.process.wait(30) == 1
    a.process = None
    assert "cannot make the control socket" in a.log() and a.socket.read_text() == "precious"


def test_a_bad_configuration_exits_2_with_file_and_line(network):
    a = network.add("a", listen="localhost")
    a.launch()
    assert a.process.wait(30) == 2
    a.process = None
    assert f"{a.file}:3: listen:" in a.log()


def test_the_control_socket_may_lie_in_a_deep_folder(network):
    a = network.add("a", control_socket=f"{'ä' * 100}/{'b' * 100}/control.sock")
    a.socket = network.folder / a.config["control_socket"]
    a.launch()
    a.wait_for_log("started")
    assert a.json("show", "status")["name"] == "a"


def test_a_crashed_neighbor_spoils_no_other_link(network):
    """Its host answers with ICMP errors, which reach the sockets that all links share."""
    a, b, c, d = network.build("ab ac ad")
    network.start()
    with lossless_traffic(b, d) as stream:
        c.kill()
        a.wait_for_log("port 2 to router 3: up -> suspect (silence)")
        stream.let_pass(500)
    assert [a.port(number)["counters"]["times_costed_out"] for number in (1, 3)] == [0, 0]
    assert a.counter("control", "send_failures") == 0


@pytest.mark.parametrize("option, priority, policy", [
    ("--idle", 0, os.SCHED_IDLE), ("--batch", 0, os.SCHED_BATCH),
    ("--fifo", 7, os.SCHED_FIFO), ("--rr", 7, os.SCHED_RR)])
def test_an_operators_scheduling_policy_holds_in_every_thread(network, option, priority, policy):
    wrapper = ["chrt", option, str(priority)]
    if subprocess.run([*wrapper, "true"]).returncode != 0:
        pytest.skip("this host allows no real-time policy")
    a, b = network.build("ab")
    a.config.update(workers=2, metrics=f"{a.host}:{PORT + 20}")
    a.start(wrapper=wrapper)
    network.start()
    a.run("ping", "b", "-c", 1, "-W", 5000)
    a.reload()
    threads = [int(thread) for thread in os.listdir(f"/proc/{a.process.pid}/task")]
    assert len(threads) >= 4
    assert {(os.sched_getscheduler(thread), os.sched_getparam(thread).sched_priority)
            for thread in threads} == {(policy, priority)}


def test_a_neighbor_at_the_wrong_udp_port_is_pointed_out(network):
    a, b, c = network.build("ab ac")
    wrong = a.config["port"][0]["neighbor"] = f"{b.host}:{PORT + 100}"
    network.start(converge=False)
    wait_for(lambda: a.port(2)["status"] == "up", "the good link")
    c.stop()
    a.wait_for_log(f"port 2: no answer from {c.address}")
    a.wait_for_log(f"port 1: no answer from {wrong}")
    b.wait_for_log(f"port 1: no answer from {a.address}")
    assert [" down (no answer yet) " in line for line in a.run("show", "neighbors").stdout.splitlines()] == [
        False, True, False]
    a.config["port"][0]["neighbor"] = b.address
    a.reload()
    network.converge()
    assert "no answer" not in a.run("show", "neighbors").stdout
    assert [router.log().count("no answer") for router in (a, b, c)] == [2, 1, 0]


@pytest.mark.root
def test_a_port_follows_its_interfaces_carrier(network):
    a, b = network.build("ab")
    a.config["port"][0]["interface"] = "fibre0"
    a.start(wrapper=["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"])
    inside = ["nsenter", "--net", "--target", str(a.process.pid)]
    b.start(wrapper=inside)

    def after(command, status):
        subprocess.run([*inside, "sh", "-c", command], check=True)
        wait_for(lambda: a.port(1)["status"] == status, f"the port to be {status}")

    assert a.port(1)["status"] == "down"
    after("ip link add fibre0 up type veth peer name far0 && ip link set far0 up", "up")
    after("ip link set far0 down", "down")
    assert a.port(1)["cause"] == "carrier_lost"
    after("ip link set far0 up", "up")
    after("ip link delete fibre0", "down")


@pytest.mark.root
def test_routers_link_over_ipv6(network):
    a, b = network.add("a", listen=f"[::1]:{PORT}"), network.add("b", listen=f"[::1]:{PORT + 100}")
    a.address, b.address = a.config["listen"], b.config["listen"]
    network.link(a, b)
    a.start(wrapper=["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"])
    b.start(wrapper=["nsenter", "--net", "--target", str(a.process.pid)])
    network.converge()
    a.run("ping", "b", "-c", 1, "-W", 5000)
    b.kill()
    a.wait_for_log("up -> suspect (silence)")


def test_100_000_prefixes_are_flooded_shown_and_withdrawn_with_no_loss(network):
    a, b, c = network.build("ab bc")
    network.start()
    many = [f"{ipaddress.ip_address((20 << 24) + (i << 9))}/24" for i in range(100_000)]
    with lossless_traffic(a, c):
        c.config["prefixes"] += many
        c.reload()
        network.converge()
        assert set(a.json("show", "database", "c")["prefixes"]) == set(c.config["prefixes"])
        assert " and 100000 more" in a.run("show", "routes").stdout
        assert len(a.ask("routes", max_prefixes=3)[2]["prefixes"]) == 3
        network.own(b.connect()).sendall(b'{"command": "database"}\n')  # And never reads the answer.
        assert a.json("show", "routes", many[-1][:-3])["destination"]["name"] == "c"
        del c.config["prefixes"][2:]
        c.reload()
        network.converge()
        assert a.run("show", "routes", many[-1][:-3], check=False).returncode == 2
    assert all(router.counter("control", "times_down") == 0 for router in network.routers)


def test_a_router_joins_a_network_that_has_100_000_prefixes(network):
    a, b = network.build("ab")
    b.config["prefixes"] += [f"2001:db8:{i >> 16:x}:{i & 0xFFFF:x}::/64" for i in range(100_000)]
    b.start()
    network.start()
    receiver = Customer(b)
    Customer(a).send("2001:db8:1:869f::1", b"to the last", source="fd00:1::1")
    receiver.wait_for(b"to the last")


def test_a_hub_has_100_ports(network):
    hub = network.add("hub")
    spokes = [network.add(f"spoke{i}") for i in range(10)]
    for number in range(100):
        network.link(hub, spokes[number % 10], cost=200 - number)
    network.start()
    assert hub.ask("status")["links_up"] == 100
    assert len(advertised(spokes[0], hub)["links"]) == 100
    assert "spoke0:10 hub:100 spoke9" in spokes[0].run("show", "routes", "spoke9").stdout
    spokes[0].run("ping", "spoke9", "-c", 1, "-W", 5000)
