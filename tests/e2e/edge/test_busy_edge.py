"""A busy edge on a real host: joined UDP, several workers, and rule P7."""
import json
import os
import re
import signal
import sys

import pytest

from routers import wait_for
from test_tun_device import two_hosts

pytestmark = pytest.mark.root

KERNEL = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
ROUNDS, FLOWS, BURST = 20, 30, 40
# The sender waits after each round until the receiver has checked it, so nothing can overflow.
COMMON = f"""
import hashlib, socket, sys
ROUNDS, FLOWS, BURST, address = {ROUNDS}, {FLOWS}, {BURST}, sys.argv[1]
def open_socket():
    return socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_DGRAM)
def datagram(flow, number):
    return hashlib.shake_128(b"%d %d" % (flow, number)).digest(100 + 37 * flow)
socket.setdefaulttimeout(30)
"""
SEND = COMMON + """
flows = [open_socket() for _ in range(FLOWS)]
for flow, each in enumerate(flows):
    each.bind(("", 20000 + flow))
    each.setsockopt(socket.IPPROTO_UDP, 103, len(datagram(flow, 0)))  # UDP_SEGMENT
for first in range(0, ROUNDS * BURST, BURST):
    for flow, each in enumerate(flows):
        each.sendto(b"".join(datagram(flow, first + n) for n in range(BURST)), (address, 9000))
    print(flush=True)
    flows[0].recv(1)
"""
CHECK = COMMON + """
server, counts = open_socket(), [0] * FLOWS
server.setsockopt(socket.SOL_SOCKET, 33, 1 << 24)  # SO_RCVBUFFORCE
server.bind((address, 9000))
print(flush=True)
for _ in range(ROUNDS):
    for _ in range(FLOWS * BURST):
        data, sender = server.recvfrom(65536)
        flow = sender[1] - 20000
        assert data == datagram(flow, counts[flow]), (flow, counts[flow], len(data))
        counts[flow] += 1
    server.sendto(b"", (sender[0], 20000))
"""
# The kernel passes 64 datagrams as one, so this outruns any router.
FLOOD = """
import socket, time
client, end = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.monotonic() + 30
client.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, 2)  # ECT(0)
client.setsockopt(socket.IPPROTO_UDP, 103, 100)  # UDP_SEGMENT
print(flush=True)
while time.monotonic() < end:
    client.sendto(bytes(6400), ("10.2.0.9", 9))
"""


def start(network, far_workers=1):
    hosts, routers = two_hosts(network)
    routers[1].config["workers"] = far_workers
    for host, router in zip(hosts, routers):
        router.config["prefixes"].append(f"fd77:{router.number}::/32")
        host.start(router)
        host.sh(f"ip address add fd77:{router.number}::1/16 dev pl0")
    network.converge()
    return hosts, routers


@pytest.mark.parametrize("address, far_workers", [("10.2.0.1", 4), ("fd77:2::1", 1), ("172.16.0.2", 2)])
def test_bursts_of_udp_arrive_whole_and_in_order(network, address, far_workers):
    hosts, (_, b) = start(network, far_workers)
    for own, host in enumerate(hosts, 1):
        host.sh(f"ip link add overlay up type vxlan id 1 dstport 4789 udpcsum remote 10.{3 - own}.0.1;"
                f"ip address add 172.16.0.{own}/24 dev overlay")
    hosts[0].sh(f"ping -c1 -w10 {address}")
    receiver = hosts[1].serve(sys.executable, "-c", CHECK, address)
    b.pause()  # So that it is busy, however slow the sender.
    try:
        hosts[0].serve(sys.executable, "-c", SEND, address)
    finally:
        b.process.send_signal(signal.SIGCONT)
    assert receiver.wait(60) == 0
    frames = json.loads(hosts[1].sh("ip -json -stats link show pl0"))[0]["stats64"]["rx"]["packets"]
    assert (frames < ROUNDS * FLOWS * BURST) == (KERNEL >= (6, 9))


def test_a_busy_flow_keeps_to_one_transmit_queue(network):
    hosts, (_, b) = start(network, far_workers=4)
    hosts[1].sh("ip link add out up arp off numtxqueues 4 type veth peer name sink numrxqueues 4;"
                "ip link set sink up; tc qdisc add dev out root mq; ip route add 10.2.0.9 dev out")
    flood = hosts[0].serve(sys.executable, "-c", FLOOD)
    wait_for(lambda: b.counter("data", "delivered") > 200_000, "the flow")
    flood.kill()
    queues = json.loads(hosts[1].sh("tc -json -stats qdisc show dev out"))
    assert sum(queue["packets"] > 0 for queue in queues if "parent" in queue) == 1


def test_an_overloaded_router_marks_what_can_carry_a_mark(network):
    hosts, routers = start(network)
    hosts[1].sh("ip route add blackhole 10.2.0.9")
    hosts[0].serve(sys.executable, "-c", FLOOD)
    wait_for(lambda: "InCEPkts" in hosts[1].sh("nstat -as IpExtInCEPkts"), "a marked packet")
    assert sum(router.counter("data", "signalled") for router in routers) > 0
