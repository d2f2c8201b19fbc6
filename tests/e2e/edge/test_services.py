"""The recipes of docs/guide/services.md, as they are written."""
import json
import re
import subprocess
import sys
import tomllib

import pytest

from bgp_speakers import Frr, folder_for
from routers import wait_for
from wired_hosts import Host, endpoint

pytestmark = pytest.mark.root

BULK, VOICE = 0, 46
# Sends 20 flows at so many packets a second, `count` in all or else for ever. Prints a line after a second.
SEND = """
import itertools, socket, sys, time
address, dscp, rate, size, count = sys.argv[1], *map(int, sys.argv[2:])
flows = [socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) for _ in range(20)]
for flow in flows:
    flow.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, dscp << 2)
    flow.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_TCLASS, dscp << 2)
target = (address if ":" in address else "::ffff:" + address, 9001 if count else 9000)
began = time.monotonic()
for number in range(count) if count else itertools.count():
    time.sleep(max(began + number / rate - time.monotonic(), 0))
    flows[number % 20].sendto(bytes(size), target)
    if number == rate:
        print(flush=True)
"""
# Prints how many have come to the calls' port, once none has for 2 s.
COUNT = """
import select, socket
sink, calls = (socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) for _ in range(2))
sink.bind(("::", 9000))
calls.bind(("::", 9001))
calls.setsockopt(socket.SOL_SOCKET, 33, 1 << 24)  # SO_RCVBUFFORCE
print(flush=True)
count = 0
while select.select([calls], [], [], 2 if count else 30)[0]:
    count += bool(calls.recv(1))
print(count, flush=True)
"""
# 256 equal transfers, so many at a time.
TRANSFER = """
import socket, sys, time
from concurrent.futures import ThreadPoolExecutor
size, at_once = map(int, sys.argv[1:])
def transfer(_):
    with socket.create_connection(("172.16.0.2", 9002)) as flow:
        flow.sendall(bytes(size))
        flow.shutdown(socket.SHUT_WR)
        assert int(flow.recv(16)) == size
    time.sleep(0.005)
list(ThreadPoolExecutor(at_once).map(transfer, range(256)))
"""
# Answers each transfer with its length.
TAKE = """
import socketserver
class Take(socketserver.StreamRequestHandler):
    def handle(self):
        self.wfile.write(b"%d" % len(self.rfile.read()))
socketserver.ThreadingTCPServer.request_queue_size = 256
server = socketserver.ThreadingTCPServer(("", 9002), Take)
print(flush=True)
server.serve_forever()
"""


class Edge(Host):
    """It has its own /run, where the names of its VRFs are."""

    def __init__(self, network):
        super().__init__(network)
        script = ("mount -t tmpfs none /run; mount -t tmpfs none /var/tmp; mkdir /run/frr;"
                  "echo; exec sleep infinity")
        holder = self.serve("unshare", "--mount", "sh", "-ec", script)
        self.wrapper = ["nsenter", "--net", "--mount", "--target", str(holder.pid)]


class FrrWithVrfs(Frr):
    def __init__(self, network, host, config_text):
        self.folder = folder_for(network, host)
        self.folder.chmod(0o777)
        host.run("mount", "--bind", self.folder, "/run/frr")
        for daemon, *options in ("zebra", "-n"), ("bgpd",), ("staticd",):
            host.processes.append(subprocess.Popen(
                [*host.wrapper, f"/usr/lib/frr/{daemon}", "-P", "0", "-f", "/dev/null", *options]))
            wait_for((self.folder / f"{daemon}.vty").exists, f"{daemon} to start")
        (self.folder / "frr.conf").write_text(config_text)
        (self.folder / "vtysh.conf").touch()
        self.vtysh("-f", "frr.conf")


class Services:
    """Two links with an MTU of 1,500 join the ends. A second VPN, blue, has the same addresses as red."""

    def __init__(self, network, repository, capacity_mbps):
        guide = (repository / "docs/guide/services.md").read_text()
        swapped = re.sub(r"\b10\.([12])\.", lambda found: f"10.{3 - int(found[1])}.", guide)
        self.hosts = [Edge(network), Edge(network)]
        self.line, self.red, self.blue = ([Host(network), Host(network)] for _ in range(3))
        routers = [network.add(name, listen=endpoint("0.0.0.0")) for name in "ab"]
        for wire in 0, 1:
            self.hosts[0].wire(self.hosts[1], f"wire{wire}", f"192.0.{wire}.0/31", f"192.0.{wire}.1/31")
            for end, port in enumerate(network.link(*routers)):
                port.update(neighbor=endpoint(f"192.0.{wire}.{1 - end}"), capacity_mbps=capacity_mbps)
        for end, text in enumerate((guide, swapped.replace("fd00:1:", "fd00:2:"))):
            self.set_up(network, end, routers[end], text)
        network.converge()
        for customers, address in [(self.line, "172.16.0.2"), *(
                (vpn, address) for vpn in (self.red, self.blue) for address in ("10.2.9.2", "fd00:2:9::2"))]:
            ping = f"ping -n -c1 -W0.2 {address} || true"
            wait_for(lambda: "1 received" in customers[0].sh(ping), address, 60)

    def set_up(self, network, end, router, text):
        host, n = self.hosts[end], end + 1
        vpn = text[text.index("## An L3VPN"):text.index("## Keeping")]
        text += re.sub(r"\bred\b", "blue", vpn).replace("200", "300").replace("cust2", "cust3")

        def blocks(language):
            return "".join(re.findall(rf"```{language}\n(.*?)```", text, re.S))

        host.wire(self.line[end], "cust1", None, f"172.16.0.{n}/24")
        for circuit, customers in ("cust2", self.red), ("cust3", self.blue):
            host.wire(customers[end], circuit, None, f"10.{n}.9.2/24")
            customers[end].sh(f"ip address add fd00:{n}:9::2/64 dev {circuit};"
                              f"ip route add default via 10.{n}.9.1; ip route add default via fd00:{n}:9::1")
        router.config.update(tomllib.loads(blocks("toml")))
        router.start(wrapper=host.wrapper)
        host.sh(blocks("sh"))
        subprocess.run([*host.wrapper, "nft", "-f", "-"], input=blocks("nft"), text=True, check=True)
        FrrWithVrfs(network, host, blocks("frr"))


def flood(customers, address, dscp):
    """40 Mbit/s. Returns once it has lasted a second."""
    return customers[0].serve(sys.executable, "-c", SEND, address, str(dscp), "4000", "1200", "0")


def share_of_calls_heard(customers, address):
    count = 1500
    counter = customers[1].serve(sys.executable, "-c", COUNT)
    customers[0].run(sys.executable, "-c", SEND, address, str(VOICE), "500", "160", str(count))
    return int(counter.stdout.readline()) / count


def test_the_private_line_spreads_over_two_paths(network, repository):
    services = Services(network, repository, 100)
    hosts, customers = services.hosts, services.line
    customers[1].serve(sys.executable, "-c", TAKE)

    def bytes_by_link(mtu, size, at_once):
        for customer in customers:
            customer.sh(f"ip link set cust1 mtu {mtu}")
        customers[0].sh(f"ping -n -c1 -W3 -Mdo -s {mtu - 28} 172.16.0.2")
        before = [hosts[0].bytes_sent(f"wire{wire}") for wire in (0, 1)]
        customers[0].run("timeout", "30", sys.executable, "-c", TRANSFER, str(size), str(at_once))
        return [hosts[0].bytes_sent(f"wire{wire}") - before[wire] for wire in (0, 1)]

    for mtu in 1500, 9000:
        sent = bytes_by_link(mtu, 40_000, at_once=1)
        assert min(sent) > sum(sent) / 3
    # These fill both links, and prices may then take a path's share below a quarter (rule B4).
    for mtu in 1500, 9000:
        assert min(bytes_by_link(mtu, 200_000, at_once=32)) > 5e6
    for host in hosts:
        assert json.loads(host.sh("nstat -jasz IpFragCreates"))["kernel"]["IpFragCreates"] == 0


def test_two_vpns_with_the_same_addresses_stay_apart(network, repository):
    services = Services(network, repository, 100)

    def echoes_at(customer):
        counts = json.loads(customer.sh("nstat -jasz IcmpInEchos Icmp6InEchos"))["kernel"]
        return counts["IcmpInEchos"] + counts["Icmp6InEchos"]

    for own, other in (services.red, services.blue), (services.blue, services.red):
        before = echoes_at(own[1]), echoes_at(other[1])
        own[0].sh("ping -n -c1 -W3 -Mdo -s1472 10.2.9.2; ping -n -c1 -W3 -Mdo -s1452 fd00:2:9::2")
        assert (echoes_at(own[1]), echoes_at(other[1])) == (before[0] + 2, before[1])


@pytest.mark.parametrize("dscp", [BULK, VOICE])
def test_one_customers_flood_takes_none_of_anothers_voice(network, repository, dscp):
    """The two links carry half of the flood."""
    services = Services(network, repository, 10)
    flooder = flood(services.red, "10.2.9.2", dscp)
    assert share_of_calls_heard(services.line, "172.16.0.2") >= 0.99
    flooder.kill()
    flood(services.line, "172.16.0.2", dscp)
    assert share_of_calls_heard(services.red, "fd00:2:9::2") >= 0.99
