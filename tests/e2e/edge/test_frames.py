"""TCP's frames cross whole between real hosts, and are cut where they must be (rule P10)."""
import sys

import pytest

from routers import wait_for
from wired_hosts import Host, endpoint

pytestmark = pytest.mark.root

MIRROR = """
import socket
server = socket.create_server(("", 9000), family=socket.AF_INET6, dualstack_ipv6=True)
print(flush=True)
while client := server.accept()[0]:
    while data := client.recv(1 << 20):
        client.sendall(data)
    client.close()
"""
TRANSFER = """
import random, socket, sys, threading
data = random.Random(1).randbytes(4_000_003)
client = socket.create_connection((sys.argv[1], 9000), timeout=60)
threading.Thread(target=lambda: (client.sendall(data), client.shutdown(socket.SHUT_WR))).start()
assert client.makefile("rb").read() == data
"""
LEAST_PACKETS = 4_000_000 // 1500


def line_of_three(network):
    routers = [network.add(name, listen="0.0.0.0:7000", access={"tun": "pl0"}) for name in "abc"]
    hosts = [Host(network) for _ in routers]
    for first in (0, 1):
        near, far = f"192.0.2.{2 * first}", f"192.0.2.{2 * first + 1}"
        hosts[first].wire(hosts[first + 1], f"wire{first}", f"{near}/31", f"{far}/31")
        for port, neighbor in zip(network.link(*routers[first:first + 2]), (far, near)):
            port["neighbor"] = endpoint(neighbor)
    return hosts, routers


def transfer_both_ways(network, hosts, routers, address="10.3.0.1"):
    for host, router in zip(hosts, routers):
        router.config["prefixes"].append(f"fd77:{router.number}::/32")
        host.start(router)
        host.sh(f"ip address add fd77:{router.number}::1/16 dev pl0")
    network.converge()
    hosts[2].serve(sys.executable, "-c", MIRROR)
    hosts[0].run(sys.executable, "-c", TRANSFER, address)
    for edge in routers[::2]:
        for name in ("admitted", "delivered"):
            wait_for(lambda: edge.counter("data", name) > LEAST_PACKETS, f"each segment to be {name}")
    for host in hosts[::2]:
        assert "InCsumErrors" not in host.sh("nstat -as TcpInCsumErrors")


@pytest.mark.parametrize("address, encrypt", [("10.3.0.1", False), ("fd77:3::1", True)])
def test_frames_cross_whole_and_count_as_packets(network, address, encrypt):
    hosts, routers = line_of_three(network)
    for router in routers:
        for port in router.config["port"]:
            port["encrypt"] = encrypt
    transfer_both_ways(network, hosts, routers, address)
    assert all(router.counter("data", "sent_in_frames") > 0 for router in routers)


@pytest.mark.parametrize("obstacle", ["older", "slow"])
def test_frames_are_cut_before_a_link_that_cannot_take_them(network, released, obstacle):
    hosts, (a, b, c) = line_of_three(network)
    if obstacle == "older":
        c.bin_dir = released("0.10.0")
    else:
        b.config["port"][1]["capacity_mbps"] = c.config["port"][0]["capacity_mbps"] = 200
    transfer_both_ways(network, hosts, (a, b, c))
    assert a.counter("data", "sent_in_frames") > 0
    assert b.counter("data", "sent_in_frames") == 0
