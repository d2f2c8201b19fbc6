"""What a router must not accept, from its links, its customers or its host's other users."""
import os
import random
import socket
import stat
import struct
import subprocess
import time

import pytest

from customers import Customer, Relay, ip_packet, udp_socket
from routers import PORT, SECRET, wait_for

BEAT, DATA = 1, 2
PULSE_KIND = 4
FIRST_DATA_KIND = 64


def refusals(router):
    counters = router.ask("counters")
    return sum(counters["rejected"].values()) + sum(counters["data_rejected"].values())


def network_as_seen_by(router):
    return router.ask("database"), router.counter("control", "times_down")


def send_and_see_refused(router, send, datagrams):
    """A few at a time, so that no socket overflows."""
    expected = refusals(router)
    for start in range(0, len(datagrams), 50):
        for channel, datagram in datagrams[start:start + 50]:
            send(channel, datagram)
            expected += 1
        wait_for(lambda: refusals(router) >= expected, "each datagram to be counted as refused")


@pytest.fixture
def tapped(network):
    """Customers of routers a and b, and a relay that has seen the link come up and carry a packet."""
    a, b = network.add("a"), network.add("b")
    relay = Relay(a, b)
    network.start()
    sender, receiver = Customer(a), Customer(b)
    sender.send(receiver.address, b"once")
    receiver.wait_for(b"once")
    wait_for(lambda: {channel for channel, _ in relay.from_a} == {0, BEAT, DATA}, "all three channels")
    return sender, receiver, relay


@pytest.mark.parametrize("key, reason, line", [
    ({"id": 1, "secret": "7718" * 16}, "bad_tag", "same secret"),
    ({"id": 2, "secret": SECRET}, "unknown_key", "key id that this router does not have")])
def test_a_neighbor_with_the_wrong_key_is_kept_out(network, key, reason, line):
    a, b = network.build("ab")
    b.config["key"] = [key]
    network.start(converge=False)
    wait_for(lambda: a.counter("rejected", reason) >= 5, "refusals")
    assert a.port(1)["status"] == "down" and len(a.ask("database")) == 1
    a.wait_for_log(line)
    assert f"refused a datagram from {b.address}" in a.log()


def test_a_router_that_has_the_key_but_is_no_neighbor_is_kept_out(network):
    a, b = network.build("ab")
    network.start()
    before = network_as_seen_by(a)
    network.add("stranger", port=[{"number": 1, "neighbor": a.address, "neighbor_port": 1}]).start()
    wait_for(lambda: a.counter("rejected", "unknown_sender") >= 5, "refusals")
    assert network_as_seen_by(a) == before and a.port(1)["neighbor"]["name"] == "b"
    a.wait_for_log("no port has this neighbor")


@pytest.mark.sanitized
def test_a_replay_changes_nothing_and_is_counted(tapped):
    _, receiver, relay = tapped
    b = receiver.router
    before = network_as_seen_by(b)
    recorded = list(relay.from_a)
    # What came before b knew the session was never accepted, so its second coming is no replay.
    early = b.counter("data_rejected", "unknown_session")
    for datagram in [each for each in recorded if each[0] == DATA][:early]:
        recorded.remove(datagram)
    repairs_refused = b.counter("data_rejected", "replayed")
    send_and_see_refused(b, relay.send_as_a, recorded)
    pulses = sum(datagram[1] == PULSE_KIND for _, datagram in recorded)
    assert b.counter("rejected", "replay") > pulses
    assert b.counter("data_rejected", "replayed") - repairs_refused == \
        sum(channel == DATA for channel, _ in recorded) - pulses
    assert network_as_seen_by(b) == before and receiver.received == [b"once"]


@pytest.mark.parametrize("restarted", ["a", "b"])
def test_a_replay_from_before_a_restart_changes_nothing(network, tapped, restarted):
    sender, receiver, relay = tapped
    a, b = sender.router, receiver.router
    recorded = list(relay.from_a)
    {"a": a, "b": b}[restarted].kill()
    network.start()
    before = network_as_seen_by(b)
    send_and_see_refused(b, relay.send_as_a, recorded)
    assert network_as_seen_by(b) == before and receiver.received == [b"once"]


def test_a_replay_cannot_stand_in_for_a_neighbor_that_is_gone(tapped):
    sender, receiver, relay = tapped
    a, b = sender.router, receiver.router
    a.kill()
    b.kill()
    relay.alter = lambda datagram: None
    b.start()
    send_and_see_refused(b, relay.send_as_a, list(relay.from_a))
    assert b.port(1)["status"] == "down" and len(b.ask("database")) == 1 and receiver.received == [b"once"]


@pytest.mark.sanitized
def test_damaged_datagrams_are_counted_and_do_not_flood_the_log(tapped):
    _, receiver, relay = tapped
    b = receiver.router
    before = network_as_seen_by(b)
    draw = random.Random(1)
    damaged = []
    for channel, datagram in draw.choices(relay.from_a, k=1000):
        at = draw.randrange(1, len(datagram))
        flipped = datagram[:at] + bytes([datagram[at] ^ 1 << draw.randrange(8)]) + datagram[at + 1:]
        damaged += [(channel, flipped), (channel, datagram[:at]), (draw.randrange(3), draw.randbytes(at))]
    send_and_see_refused(b, relay.send_as_a, damaged)
    assert network_as_seen_by(b) == before and receiver.received == [b"once"]
    assert 0 < b.log().count("refused a datagram") < 50


def test_junk_is_read_before_it_crowds_out_the_beats(network):
    a, b = network.build("ab")
    for router in (a, b):
        router.config["timers"].update(beat_ms=250, suspect_ms=1500, dead_ms=2000)
    network.start()
    outsider = network.own(udp_socket(f"{network.subnet}.200", PORT))
    end = time.monotonic() + 6
    while time.monotonic() < end:  # Enough to fill the socket several times between beats.
        for size in (60_000, 10_000, 1000, 50, 50):
            outsider.sendto(bytes(size), (a.host, PORT + BEAT))
        time.sleep(0.0003)
    assert a.counter("control", "times_costed_out") == 0 and a.counter("control", "times_down") == 0
    assert a.counter("rejected", "wrong_version") > 0


def port_unreachable(router, neighbor, beat):
    """The ICMP error that a beat from `router` would draw if nothing listened at the address `neighbor`."""
    quoted = ip_packet(router.host, neighbor, beat, PORT + BEAT, PORT + BEAT)[:44]
    checksum = -sum(struct.unpack("!22H", quoted), 0x0303) % 0xFFFF
    return struct.pack("!BBHI", 3, 3, checksum, 0) + quoted


@pytest.mark.root
def test_an_icmp_error_costs_no_link_out_even_if_it_quotes_the_present_session(network, tapped):
    sender, _, relay = tapped
    a, neighbor = sender.router, relay.as_b[BEAT].getsockname()[0]
    icmp = network.own(socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP))
    beat = next(datagram for channel, datagram in reversed(relay.from_a) if channel == BEAT)

    def costed_out_by(quoted):
        for _ in range(50):
            icmp.sendto(port_unreachable(a, neighbor, quoted), (a.host, 0))
            time.sleep(0.01)
        return a.counter("control", "times_costed_out") > 0

    assert not costed_out_by(beat[:4] + bytes(4) + beat[8:])
    assert not costed_out_by(beat)


def test_a_neighbor_with_another_wire_version_gets_a_clear_log_line(network):
    a, b = network.add("a"), network.add("b")
    Relay(a, b).alter = lambda datagram: b"\x07" + datagram[1:]
    network.start(converge=False)
    b.wait_for_log("it has wire version 7, and this router speaks version 2")
    assert b.counter("rejected", "wrong_version") > 0 and b.port(1)["status"] == "down"


def test_a_customer_cannot_inject_a_path_id_a_trail_or_a_control_message(tapped):
    at_a, receiver, relay = tapped
    b = receiver.router
    before = network_as_seen_by(b)
    recorded = list({datagram[1]: datagram for _, datagram in reversed(relay.from_a)}.values())
    for datagram in recorded:
        receiver.send_raw(datagram)
        receiver.send_raw(datagram[16:-16])
    wait_for(lambda: sum(b.ask("counters")["drops"].values()) >= 2 * len(recorded), "drops")
    assert b.counter("data", "admitted") == 0

    # Inside a good packet, or after one, they are only bytes.
    record = next(datagram for datagram in recorded if datagram[1] >= FIRST_DATA_KIND)[16:-16]
    receiver.send_raw(ip_packet(receiver.address, at_a.address, record) + record)
    at_a.wait_for(record)
    assert at_a.received == [record] and receiver.received == [b"once"]
    assert network_as_seen_by(b) == before


def test_a_datagram_for_another_link_is_refused(network):
    a, c = network.build("ac")
    relay = Relay(a, network.add("b"))
    network.start()
    before = network_as_seen_by(c)
    outsider = network.own(udp_socket(f"{network.subnet}.200", PORT))
    send_and_see_refused(c, lambda channel, datagram: outsider.sendto(datagram, (c.host, PORT + channel)),
                         list(relay.from_a))
    assert network_as_seen_by(c) == before


def test_a_customer_cannot_send_from_anothers_prefix(network):
    a, b = network.build("ab")
    b.config["prefixes"].append("10.0.0.0/8")
    network.start()
    sender, receiver = Customer(a), Customer(b)
    for source in ["10.2.0.9", "10.88.0.1", "192.0.2.1"]:
        sender.send(receiver.address, b"forged", source=source)
    sender.send("fd00:2::1", b"forged", source="fd00:2::9")
    sender.send(receiver.address, b"honest")
    receiver.wait_for(b"honest")
    assert a.counter("drops", "foreign_source") == 4 and receiver.received == [b"honest"]


def test_two_routers_with_one_id_raise_an_alarm_and_no_storm(network):
    a, b, c = network.build("ab bc")
    c.config["id"] = a.config["id"]
    network.start(converge=False)
    for twin in (a, c):
        twin.wait_for_log("duplicate id")
        result = twin.run("show", "status", check=False)
        assert result.returncode == 1 and "ALARM" in result.stdout
    stored, started = b.counter("control", "adverts_stored"), time.monotonic()
    time.sleep(2)
    assert (b.counter("control", "adverts_stored") - stored) / (time.monotonic() - started) < 20
    assert a.log().count("duplicate id") <= 3

    c.stop()
    c.config["id"] = 3
    network.start()
    wait_for(lambda: not a.ask("status")["duplicate_id"], "the alarm to end")


def test_no_answer_holds_a_key(network):
    a, _ = network.build("ab")
    network.start()
    for what in ["status", "neighbors", "database", "routes", "paths", "counters"]:
        assert SECRET[:16] not in a.run("show", what, "--json").stdout
    a.config[SECRET] = 1
    a.write()
    result = a.run("reload", check=False)
    assert "unknown key" in result.stderr and SECRET[:16] not in result.stderr


def test_the_control_socket_is_private_whatever_the_umask(network):
    a = network.add("a")
    a.start(umask=0)
    assert stat.S_IMODE(a.socket.stat().st_mode) == 0o600


@pytest.mark.root
def test_another_user_is_refused_even_if_the_socket_was_opened_up(network, bin_dir):
    a = network.add("a")
    a.start()
    network.folder.chmod(0o755)
    program = os.open(bin_dir / "plantain", os.O_RDONLY)
    folder = os.open(network.folder, os.O_RDONLY)
    for mode, message in [(0o600, "Permission denied"), (0o666, "own user only")]:
        a.socket.chmod(mode)
        result = subprocess.run([f"/proc/self/fd/{program}", "drain", "-s", f"/proc/self/fd/{folder}/1.sock"],
                                user=65534, pass_fds=[program, folder], capture_output=True, text=True)
        assert result.returncode == 2 and message in result.stderr
    os.close(program)
    os.close(folder)
    assert not a.ask("status")["drained"]


@pytest.mark.parametrize("naming", ["a", "d", "ad"])
def test_whoever_takes_the_addresses_of_two_absent_routers_cannot_join_their_neighbors(network, naming):
    """The relay has no key. It has the address of a's neighbour, and that of d's."""
    a, d = network.add("a"), network.add("d")
    Relay(a, d)
    careful = [router for router in (a, d) if router.name in naming]
    for router in careful:
        router.config["port"][0]["neighbor_id"] = 7
    network.start(converge=False)
    for router in careful:
        wait_for(lambda: router.counter("rejected", "wrong_neighbor") >= 20, "a second of hellos")
        router.wait_for_log(f"port 1 refused router {3 - router.number}, since its `neighbor_id` is 7")
    assert "syncing" not in a.log() + d.log()

    for router in careful:
        router.config["port"][0]["neighbor_id"] = 3 - router.number
        router.reload()
    network.converge()
