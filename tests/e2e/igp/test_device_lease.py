"""A frozen box's device gives packets back to the host, with no help from a process or the firewall."""
import fcntl
import os
import signal
import socket
import struct
import time

import pytest

from routers import wait_for
from test_supervisor import supervisor_of
from test_stock_routers import FIRST, SECOND, delivers, is_carried, stock, traffic
from test_stock_upgrades import make_network, start

pytestmark = pytest.mark.root
__all__ = ["make_network", "start"]


def filters(network):
    return network.run_in(FIRST, "tc filter show dev pl0 egress")


def test_a_firewalls_reload_leaves_a_frozen_services_traffic_with_the_igp(start):
    network = start([(1, 3, 10), (3, 2, 10)])
    router = network.plantainds[FIRST]
    supervisor = supervisor_of(router)
    os.kill(supervisor, signal.SIGSTOP)
    try:
        router.send_signal(signal.SIGSTOP)
        os.waitpid(router.pid, os.WUNTRACED)
        network.run_in(FIRST, "nft flush ruleset")
        time.sleep(1)
        stream = traffic.Stream(network, stock.CARRIED, FIRST, SECOND)
        traffic.play([stream], 200, 0.5)
        assert stream.lost() == 0
        assert network.run_in(FIRST, "nft list tables") == ""
    finally:
        os.kill(supervisor, signal.SIGCONT)
    router.send_signal(signal.SIGCONT)
    before = network.show(SECOND, "counters")["data"]["delivered"]
    wait_for(lambda: is_carried(network) and delivers(network) and
             network.show(SECOND, "counters")["data"]["delivered"] > before, "the router to carry it again")
    router.terminate()
    router.wait()
    assert filters(network) == ""


def test_the_filter_that_a_killed_router_leaves_takes_nothing_from_the_devices_next_user(start):
    def arrives():
        sender.sendto(b"hello", ("192.0.2.1", 9))
        return (device.read(2000) or b"").endswith(b"hello")

    network = start([(1, 3, 10), (3, 2, 10)])
    network.plantainds[FIRST].kill()
    network.plantainds[FIRST].wait()
    wait_for(lambda: "expires" not in network.run_in(FIRST, "nft list ruleset"), "the lease to end")
    assert "direct-action" in filters(network)
    network.run_in(FIRST, "ip route add 192.0.2.1 dev pl0")
    set_interface, tun_without_header = 0x400454ca, 0x1001
    with network.wires.spaces[FIRST].entered(), open("/dev/net/tun", "r+b", 0) as device, \
            socket.socket(type=socket.SOCK_DGRAM) as sender:
        fcntl.ioctl(device, set_interface, struct.pack("16sH22x", b"pl0", tun_without_header))
        os.set_blocking(device.fileno(), False)
        # Linux tells of the carrier a moment later, and ignores the route until then.
        wait_for(lambda: "linkdown" not in network.run_in(FIRST, "ip route show 192.0.2.1"), "the carrier")
        wait_for(arrives, "a packet")
