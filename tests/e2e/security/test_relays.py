"""Whoever holds the addresses of two absent routers passes on what their neighbours send."""
import pytest

from routers import wait_for
from wired_hosts import Host, endpoint, wait_for_port

pytestmark = pytest.mark.root


@pytest.mark.parametrize("listen, subnet, length", [
    ("0.0.0.0:7000", "192.0.2.", 31), ("[::]:7000", "192.0.2.", 31), ("[::]:7000", "2001:db8::", 127)])
def test_ports_that_name_no_neighbor_are_joined_only_once_one_of_them_does(network, listen, subnet, length):
    a, d = (network.add(name, listen=listen, access={}) for name in "ad")
    hosts, between = (Host(network), Host(network)), Host(network)
    own, absent = [f"{subnet}{n}" for n in (2, 4)], [f"{subnet}{n}" for n in (3, 5)]
    family = "ip6" if ":" in subnet else "ip"
    between.sh(f"sysctl -qw net.ipv6.conf.all.forwarding=1; nft 'add table {family} relay; "
               f"add chain {family} relay in {{ type filter hook prerouting priority raw; }}'")
    for n, port in enumerate(network.link(a, d)):
        port["neighbor"] = endpoint(absent[n])
        hosts[n].wire(between, f"wire{n}", f"{own[n]}/{length}", f"{absent[n]}/{length}")
        between.sh(f"nft add rule {family} relay in udp dport 7000-7002 {family} daddr {absent[n]} "
                   f"{family} daddr set {own[1 - n]} {family} saddr set {absent[1 - n]}")
    between.sh("sysctl -qw net.ipv4.conf.all.accept_local=1")
    for host, router in zip(hosts, (a, d)):
        router.start(wrapper=host.wrapper)
    for router in a, d:
        wait_for(lambda: router.counter("rejected", "relayed") >= 20, "a second of hellos")
        router.wait_for_log("give either port a `neighbor_id`")
        assert "down (relayed)" in router.run("show", "neighbors").stdout
    assert "syncing" not in a.log() + d.log()

    a.config["port"][0]["neighbor_id"] = d.number
    a.reload()
    for router in a, d:
        wait_for_port(router, 1, "up")
