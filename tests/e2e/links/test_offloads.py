"""A link that drops segmented sends without a word. A veth keeps each whole, so a filter can too."""
import ctypes
import json
import os
import socket
import stat

import pytest

from wired_hosts import Host, endpoint, wait_for_port

pytestmark = pytest.mark.root

PIDFD_GETFD, UDP_GRO = 438, 104
FILTER = """add table ip t; add counter ip t bursts;
            add chain ip t c { type filter hook prerouting priority 0; };
            add rule ip t c iifname wire meta length > 1500 counter name bursts drop"""


def wire(network, **settings):
    hosts = [Host(network), Host(network)]
    hosts[0].wire(hosts[1], "wire", "192.0.2.0/31", "192.0.2.1/31")
    routers = [network.add(name, listen=endpoint(f"192.0.2.{n}"), access={"tun": "pl0"}, **settings)
               for n, name in enumerate("ab")]
    for n, port in enumerate(network.link(*routers)):
        port["neighbor"] = endpoint(f"192.0.2.{1 - n}")
    for host, router in zip(hosts, routers):
        host.start(router)
    for router in routers:
        wait_for_port(router, 1, "up")
    hosts[0].sh("ping -c1 -w10 10.2.0.1")
    hosts[1].serve("iperf3", "--server", "--forceflush")
    return hosts


def mbps_of_tcp(host, seconds):
    """Of the last two."""
    report = json.loads(host.run("timeout", "30", "iperf3", "--client", "10.2.0.1", "--json",
                                 "--congestion", "cubic", "--bitrate", "40M", "--time", str(seconds)))
    return sum(each["sum"]["bits_per_second"] for each in report["intervals"][seconds - 2:seconds]) / 2e6


def bursts_dropped(host):
    return json.loads(host.run("nft", "--json", "list counters"))["nftables"][1]["counter"]["packets"]


@pytest.mark.parametrize("worked_at_first", [False, True])
def test_tcp_keeps_its_rate_over_a_link_that_drops_bursts(network, worked_at_first):
    near, far = wire(network)
    if worked_at_first:
        mbps_of_tcp(near, 2)
    far.run("nft", FILTER)
    assert mbps_of_tcp(near, 4) > 30
    before = bursts_dropped(far)
    assert before > 0
    mbps_of_tcp(near, 2)
    assert bursts_dropped(far) - before < 5


def test_segmentation_can_be_turned_off(network):
    near, far = wire(network, udp_gso=False)
    far.run("nft", FILTER)
    assert mbps_of_tcp(near, 2) > 30
    assert bursts_dropped(far) == 0


def test_every_socket_of_the_data_port_coalesces(network):
    """Linux asks any one of them, by a link's hash, whether to join that link's datagrams."""
    router, _ = network.build("ab")
    network.start()
    data_port = int(router.config["listen"].rpartition(":")[2]) + 2
    process, coalescing = os.pidfd_open(router.process.pid), []
    for number in os.listdir(f"/proc/{router.process.pid}/fd"):
        copy = ctypes.CDLL(None).syscall(PIDFD_GETFD, process, int(number), 0)
        if copy < 0:
            continue
        if not stat.S_ISSOCK(os.fstat(copy).st_mode):
            os.close(copy)
            continue
        with socket.socket(fileno=copy) as each:
            is_udp = (each.family, each.type) == (socket.AF_INET, socket.SOCK_DGRAM)
            if is_udp and each.getsockname()[1] == data_port:
                coalescing.append(each.getsockopt(socket.IPPROTO_UDP, UDP_GRO))
    os.close(process)
    assert len(coalescing) > 1 and all(coalescing)
