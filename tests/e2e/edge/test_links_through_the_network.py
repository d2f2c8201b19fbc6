"""No link runs through the network itself, when a host's route to its far end falls back on a TUN device."""
import secrets
import sys
import time

import pytest

from routers import wait_for
from test_tun_device import two_hosts
from wired_hosts import Host, endpoint, wait_for_port

pytestmark = pytest.mark.root

# Not every kernel has these tunnels, so a program is each end. It serves the device tun0.
TUNNEL = """
import fcntl, os, select, socket, struct, sys
kind, own, far = sys.argv[1:]
protocol, header = {"ipip": (4, b""), "gre": (47, bytes([0, 0, 8, 0])), "encrypted": (50, bytes(8))}[kind]
cipher = bytes(byte ^ 0xa5 * (kind == "encrypted") for byte in range(256))
device = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(device, 0x400454ca, struct.pack("16sH22x", b"tun0", 0x1001))  # TUNSETIFF: IFF_TUN, IFF_NO_PI
wire = socket.socket(socket.AF_INET, socket.SOCK_RAW, protocol)
wire.bind((own, 0))
print(flush=True)
while True:
    for ready in select.select([device, wire], [], [])[0]:
        try:
            if ready == device:
                wire.sendto(header + os.read(device, 65535).translate(cipher), (far, 0))
            else:
                os.write(device, wire.recv(65535)[20 + len(header):].translate(cipher))
        except OSError:
            pass
"""
DRAWN_SIZES = """
import random, socket, time
out = socket.socket(socket.AF_INET, socket.SOCK_RAW, 50)
out.bind(("10.1.255.1", 0))
random.seed(1)
for _ in range(1500):
    for _ in range(10):
        out.sendto(bytes(16 * random.randrange(2, 90)), ("10.2.7.7", 0))
    time.sleep(0.002)
"""


def tunnelled_link(network, kind="vxlan", **settings):
    """Port 2 of two routers, whose tunnel has a route of its own."""
    hosts, (a, b) = two_hosts(network)
    for port, far in zip(network.link(a, b, **settings), ("192.0.2.5", "192.0.2.4")):
        port["neighbor"] = endpoint(far)
    hosts[0].wire(hosts[1], "under", "192.0.2.2/31", "192.0.2.3/31")
    for n, (host, router) in enumerate(zip(hosts, (a, b))):
        own, far = f"10.{1 + n}.255.1", f"10.{2 - n}.255.1"
        host.sh(f"ip address add {own}/32 dev lo; ip route add {far} via 192.0.2.{3 - n}")
        if kind == "vxlan":
            host.sh(f"ip link add tun0 type vxlan id 1 local {own} remote {far} dstport 4789")
        else:
            host.serve(sys.executable, "-c", TUNNEL, kind, own, far)
        host.sh(f"ip link set tun0 up; ip address add 192.0.2.{4 + n}/31 dev tun0")
        host.start(router)
    wait_for_port(a, 2, "up")
    return hosts, a


@pytest.mark.parametrize("rule", ["ipproto udp dport 4789", "fwmark 7"])
def test_a_tunnel_that_a_rule_routes_stays_up(network, rule):
    hosts, a = tunnelled_link(network)
    for n, host in enumerate(hosts):
        far = f"10.{2 - n}.255.1"
        host.sh("nft 'add table ip t; add chain ip t out { type route hook output priority 0; };"
                "add rule ip t out udp dport 4789 meta mark set 7';"
                f"ip route add {far} via 192.0.2.{3 - n} table 7; ip rule add {rule} lookup 7;"
                f"ip route del {far}")
    time.sleep(2)
    assert a.port(2)["status"] == "up" and "routes its tunnel" not in a.log()


@pytest.mark.parametrize("kind, has_marks, line", [
    ("vxlan", False, "port 2: the host routes its tunnel into the TUN device"),
    ("vxlan", True, "no route to the end of its tunnel"),
    ("encrypted", False, "port 2: the host routes its tunnel into the TUN device"),
    ("gre", False, "no route to the end of its tunnel"),
    ("ipip", True, "no route to the end of its tunnel")])
def test_a_tunnelled_link_is_down_while_its_tunnel_would_enter_the_network(network, kind, has_marks, line):
    hosts, a = tunnelled_link(network, kind)
    for n, host in enumerate(hosts):
        if has_marks:
            host.sh("ip rule add fwmark 7 lookup 7")
        host.sh(f"ip route del 10.{2 - n}.255.1")
    a.wait_for_log(line)
    wait_for_port(a, 2, "down")
    for n, host in enumerate(hosts):
        host.sh(f"ip route add 10.{2 - n}.255.1 via 192.0.2.{3 - n}")
    wait_for_port(a, 2, "up")


def test_an_encrypting_tunnel_carries_no_link_through_a_device_that_the_main_table_leads_to(network):
    hosts, a = tunnelled_link(network, "encrypted")
    for n, host in enumerate(hosts):
        host.sh(f"ip route del 10.{2 - n}.255.1")
    wait_for_port(a, 2, "down")
    for _ in range(20):
        time.sleep(0.1)
        assert a.port(2)["status"] == "down"


def test_a_sound_encrypting_tunnel_stays_up_beside_the_hosts_packets_of_every_size(network):
    hosts, a = tunnelled_link(network, "encrypted")
    hosts[0].run(sys.executable, "-c", DRAWN_SIZES)
    assert a.counter("data", "admitted") > 10_000
    assert a.port(2)["counters"]["times_down"] == 0 and "routes its tunnel" not in a.log()


def far_link(network):
    """a - p - c - d - q - b, and a's port 2 to b, by way of the hosts of c and d, not yet wired for it."""
    hosts = [Host(network) for _ in "apcdqb"]
    routers = [network.add(name, listen="0.0.0.0:7000", access={"tun": "pl0"}) for name in "apcdqb"]
    for n in range(5):
        addresses = [f"192.0.2.{2 * n + end}" for end in (0, 1)]
        hosts[n].wire(hosts[n + 1], f"core{n}", *(f"{own}/31" for own in addresses))
        for port, far in zip(network.link(routers[n], routers[n + 1]), reversed(addresses)):
            port["neighbor"] = endpoint(far)
    for end, stranger, own, far in (0, 2, "10.3.9", "10.4.9"), (5, 3, "10.4.9", "10.3.9"):
        hosts[end].wire(hosts[stranger], "far", f"{own}.1/31", f"{own}.0/31")
        hosts[end].sh(f"ip route add {far}.1 via {own}.0")
    for port, far in zip(network.link(routers[0], routers[5], cost=1000), ("10.4.9.1", "10.3.9.1")):
        port["neighbor"] = endpoint(far)
    return hosts, routers


def test_a_link_does_not_come_up_through_the_devices_of_other_routers(network):
    hosts, routers = far_link(network)
    for host, router in zip(hosts[:-1], routers):
        host.start(router)
    a, c = routers[0], routers[2]
    ping = "ping -c1 -W0.2 -I 10.3.0.1 10.1.0.1 || true"
    wait_for(lambda: "1 received" in hosts[2].sh(ping), "c to know a")
    hosts[-1].start(routers[-1])
    wait_for(lambda: "1 received" in hosts[0].sh("ping -c1 -W0.2 -I 10.1.0.1 10.6.0.1 || true"), "the line")
    refused = c.counter("io", "underlay_refused")
    wait_for(lambda: c.counter("io", "underlay_refused") > refused + 1, "more hellos to be refused")
    assert a.port(2)["status"] == "down"


def test_a_link_with_its_own_key_opens_no_session_through_the_devices_of_other_routers(network):
    hosts, routers = far_link(network)
    a, c, secret = routers[0], routers[2], secrets.token_hex(32)
    for end in a, routers[-1]:
        end.config["key"] = [*end.config["key"], {"id": 77, "secret": secret}]
        end.config["port"][1] |= {"key_ids": [77], "encrypt": True}
    hosts[2].sh("ip route add blackhole 10.4.9.1")
    for host, router in zip(hosts, routers):
        host.start(router)
    wait_for(lambda: "1 received" in hosts[0].sh("ping -c1 -W0.2 -I 10.1.0.1 10.6.0.1 || true"), "the line")
    wait_for(lambda: routers[3].counter("io", "underlay_refused") > 2, "b's hellos to be refused")
    refused = c.counter("io", "underlay_refused")
    hosts[2].sh("ip route del blackhole 10.4.9.1")
    wait_for(lambda: c.counter("io", "underlay_refused") > refused + 1, "a's hellos to be refused")
    assert a.port(2)["status"] == "down"


def far_link_that_has_lost_its_way(network, encrypt):
    hosts, routers = far_link(network)
    routers[0].config["port"][1]["encrypt"] = routers[-1].config["port"][1]["encrypt"] = encrypt

    def change_routes(verb):
        hosts[2].sh(f"ip route {verb} 10.4.9.1 via 198.51.100.1")
        hosts[3].sh(f"ip route {verb} 10.3.9.1 via 198.51.100.0")

    hosts[2].wire(hosts[3], "mid", "198.51.100.0/31", "198.51.100.1/31")
    change_routes("add")
    for host, router in zip(hosts, routers):
        host.start(router)
    network.converge()
    change_routes("del")
    return routers, change_routes


@pytest.mark.parametrize("encrypt", [False, True], ids=["plain", "encrypted"])
def test_a_link_that_is_up_does_not_carry_on_through_the_devices_of_other_routers(network, encrypt):
    routers, change_routes = far_link_that_has_lost_its_way(network, encrypt)
    wait_for(lambda: routers[0].port(2)["status"] == "down", "the link to go down", 7 if encrypt else 30)
    for _ in range(20):
        time.sleep(0.1)
        assert routers[0].port(2)["status"] == "down"
    change_routes("add")
    wait_for_port(routers[0], 2, "up")
