"""The TUN device on a real host."""
import json
import os
import signal
import socket
import sys
import time

import pytest

from routers import wait_for
from wired_hosts import Host, endpoint

pytestmark = pytest.mark.root

FLOOD = """
import socket
client = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
for _ in range(10_000):
    client.sendto(bytes(100), ("10.77.0.1", 9))
"""
# Each of 24 flows is answered three times.
# TCP's flows differ in their ports, and UDP's in their addresses too.
TALK = """
import socket, sys
for flow in range(24):
    client = socket.socket(socket.AF_INET, int(sys.argv[1]))
    client.bind((f"10.1.0.{2 + flow * (client.type == socket.SOCK_DGRAM)}", 20000 + flow))
    client.settimeout(10)
    client.connect(("10.2.0.1", 9000))
    for _ in range(3):
        client.send(b"<flow %d>" % flow)
        client.recv(100)
    client.close()
"""
TCP_ECHO = """
import socket
server = socket.create_server(("10.2.0.1", 9000))
print(flush=True)
while client := server.accept()[0]:
    while text := client.recv(100):
        client.send(text)
"""
# Prints the lanes, one for each of the sender's workers, by which each of those flows arrived.
LANES = """
import json, re, socket
tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800))
tap.setsockopt(socket.SOL_SOCKET, 33, 1 << 24)  # SO_RCVBUFFORCE
tap.bind(("wire", 0x800))
tap.settimeout(20)
print(flush=True)
lanes = {}
while len(lanes.get("23", [])) < 3:
    packet = tap.recv(70000)
    for flow in re.findall(rb"<flow (\\d+)>", packet):
        lanes.setdefault(flow.decode(), []).append(packet[29] % 16)
print(json.dumps({flow: sorted(set(used)) for flow, used in lanes.items()}), flush=True)
"""


def test_a_long_list_of_its_prefixes_is_withdrawn_without_holding_up_the_router(network):
    prefixes = [f"{20 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24" for n in range(150_000)]
    host = Host(network)
    router = network.add("a", prefixes=prefixes,
                         access={"tun": "pl0", "listen": "127.0.0.1:7010", "tun_prefixes": prefixes[::2]})
    router.start(wrapper=host.wrapper)
    host.sh("ip link set pl0 down")
    start = time.monotonic()
    wait_for(lambda: router.ask("database", router="1")[0]["prefix_count"] == 75_000, "the withdrawal")
    assert time.monotonic() - start < 20


@pytest.mark.parametrize("change, source", [
    ("ip address add 10.1.0.0/32 dev lo", "10.77.0.1"),
    ("sysctl -qw net.ipv4.conf.all.rp_filter=2; ip route add blackhole 10.1.0.0/24", "10.77.0.1"),
    ("sysctl -qw net.ipv4.conf.all.rp_filter=1", "10.1.0.0")])
def test_errors_come_from_an_address_that_the_host_accepts(network, change, source):
    host, customer = Host(network), Host(network)
    host.wire(customer, "lan", "10.1.7.1/24", "10.1.7.2/24")
    customer.sh("ip route add default via 10.1.7.1")
    host.start(network.add("a", access={"tun": "pl0"}))
    host.sh(change)
    wait_for(lambda: f"From {source} " in customer.sh("ping -n -c1 -W0.3 10.77.0.1 || true"), "an error")


def test_an_error_goes_back_the_way_that_its_packet_came(network):
    host = Host(network)
    host.start(network.add("a", access={
        "tun": "pl0", "tun_prefixes": ["10.1.0.0/16"], "extra_sources": ["10.9.0.0/16"],
        "listen": "127.0.0.1:7010", "peer": "127.0.0.1:7011"}))
    host.sh("ip address add 10.9.0.1/32 dev pl0")
    assert "Net Unreachable" in host.sh("ping -n -c1 -W10 -I 10.9.0.1 10.77.0.1 || true")


def flood_a_paused_router(network, queue_length=None, **settings):
    host, router = Host(network), network.add("a", access={"tun": "pl0"}, **settings)
    host.start(router)
    if queue_length:
        host.sh(f"ip link set pl0 txqueuelen {queue_length}")
    router.pause()
    try:
        host.run(sys.executable, "-c", FLOOD)
    finally:
        router.process.send_signal(signal.SIGCONT)
    wait_for(lambda: router.counter("io", "access_overflow") + router.counter("drops", "no_prefix") >= 10_000,
             "every packet to be counted")
    return router


def test_what_overflows_its_queue_is_counted(network):
    assert flood_a_paused_router(network).counter("io", "access_overflow") > 5000


def test_a_queue_as_long_as_a_stalls_packets_loses_none(network):
    assert flood_a_paused_router(network, queue_length=10_100).counter("io", "access_overflow") == 0


def test_one_pair_of_hosts_has_as_much_room_as_all_workers_would_give_it(network):
    assert flood_a_paused_router(network, workers=6).counter("io", "access_overflow") == 0


def pause_in_a_request(router):
    """Each request to the kernel has a socket of its own."""
    fewest = sys.maxsize
    for _ in range(1000):
        router.pause()
        os.waitid(os.P_PID, router.process.pid, os.WSTOPPED)
        descriptors = len(os.listdir(f"/proc/{router.process.pid}/fd"))
        if descriptors > fewest:
            return
        fewest = descriptors
        router.process.send_signal(signal.SIGCONT)
        time.sleep(0.005)
    pytest.fail("it made no request")


def test_a_pause_during_a_look_at_a_remade_device_is_not_multiplied(network):
    host, router = Host(network), network.add("a", access={"tun": "pl0"})
    host.sh("printf 'route add blackhole 20.%s.X.0/24 table 7\\n' $(seq 0 255) |"  # So that a look is long.
            "awk -FX '{ for (n = 0; n < 256; n++) print $1 n $2 }' | ip -batch -")
    host.start(router)
    host.sh("ip link del pl0")
    router.wait_for_log("opened the TUN device pl0 again")
    pause_in_a_request(router)
    time.sleep(1.5)
    router.process.send_signal(signal.SIGCONT)
    time.sleep(0.2)
    host.sh("ip address add 10.1.0.1/16 dev pl0")
    wait_for(lambda: "is up, so its prefixes are advertised" in router.log(), "its prefixes", timeout=10)


def test_a_second_router_cannot_share_a_device_with_several_queues(network):
    host = Host(network)
    first, second = (network.add(name, access={"tun": "pl0"}, workers=2) for name in "ab")
    host.start(first)
    second.launch(wrapper=host.wrapper)
    assert second.process.wait(30) == 1 and "another program has it open" in second.log()
    second.process = None


def two_hosts(network):
    """Routers a and b and their hosts, with one link."""
    routers = [network.add(name, listen="0.0.0.0:7000", access={"tun": "pl0"}) for name in "ab"]
    hosts = Host(network), Host(network)
    hosts[0].wire(hosts[1], "wire", "192.0.2.0/31", "192.0.2.1/31")
    for port, far in zip(network.link(*routers), ("192.0.2.1", "192.0.2.0")):
        port["neighbor"] = endpoint(far)
    return hosts, routers


@pytest.mark.parametrize("kind", [socket.SOCK_DGRAM, socket.SOCK_STREAM], ids=["udp", "tcp"])
def test_a_flow_keeps_its_worker_when_it_is_answered(network, kind):
    hosts, (a, b) = two_hosts(network)
    a.config["workers"] = 4
    for host, router in zip(hosts, (a, b)):
        host.start(router)
    network.converge()
    hosts[1].echo("10.2.0.1")
    hosts[1].serve(sys.executable, "-c", TCP_ECHO)
    hosts[0].sh("for n in $(seq 2 25); do ip address add 10.1.0.$n/32 dev lo; done")
    tap = hosts[1].serve(sys.executable, "-c", LANES)
    hosts[0].run(sys.executable, "-c", TALK, str(int(kind)))
    lanes = json.loads(tap.stdout.readline())
    assert [len(used) for used in lanes.values()] == [1] * 24
    assert len({used[0] for used in lanes.values()}) > 1
