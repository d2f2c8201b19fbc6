"""Neighbours that are switched off cost the others nothing."""
import pytest

from routers import PORT, wait_for
from test_link_faults import give_stock_send_buffers
from wired_hosts import Host

pytestmark = pytest.mark.root

DEAD = 100


def test_offers_that_wait_for_an_address_hold_up_no_flooding(network):
    host = Host(network)
    host.sh("ip link add lan type veth peer name switch; ip link set lan up; ip link set switch up arp off;"
            "ip address add 192.0.2.1/24 dev lan; sysctl -qw net.ipv4.conf.lan.route_localnet=1;"
            "sysctl -qw net.ipv4.neigh.lan.retrans_time_ms=100000")
    a, b = network.build("ab")
    for router in (a, b):
        router.start(wrapper=host.wrapper)
    network.converge()
    give_stock_send_buffers(a)
    a.config["port"] += [{"number": n, "neighbor": f"192.0.2.{n}:{PORT}", "neighbor_port": 1}
                         for n in range(2, 2 + DEAD)]
    a.reload()
    wait_for(lambda: a.counter("control", "send_failures") > 0, "the offers to fill their socket")
    a.ask("cost", port=1, cost=20)
    wait_for(lambda: b.ask("database", router="a")[0]["links"][0]["cost"] == 20, "the news", timeout=10)
    assert a.port(1)["counters"]["retransmissions"] < 2
