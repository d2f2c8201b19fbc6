"""A link across a real router whose next hop has a smaller MTU (rule L2)."""
import pytest

from routers import wait_for
from test_link_faults import Site, Stream
from wired_hosts import Host, endpoint

pytestmark = pytest.mark.root


@pytest.mark.parametrize("is_silent", [True, False], ids=["with no ICMP", "with ICMP"])
def test_a_link_makes_its_datagrams_fit(network, is_silent):
    a, b, between = Site(network, "a", {}), Site(network, "b", {}), Host(network)
    ports = dict(zip((a, b), network.link(a.router, b.router)))
    for site, own, far in (a, 1, 2), (b, 2, 1):
        site.wire(between, f"wire{own}", f"192.0.{own}.1/24", f"192.0.{own}.2/24")
        site.sh(f"ip route add 192.0.{far}.0/24 via 192.0.{own}.2")
        ports[site]["neighbor"] = endpoint(f"192.0.{far}.1")
    between.sh("sysctl -qw net.ipv4.ip_forward=1; ip link set wire2 mtu 1400")
    if is_silent:
        between.sh("nft 'add table ip t; add chain ip t out { type filter hook output priority 0; };"
                   "add rule ip t out ip protocol icmp drop'")
    for site in a, b:
        site.start(site.router)
    network.converge()

    def has_smaller_datagrams():
        if is_silent:
            return a.router.port(1)["link"]["size_reductions"]
        return a.router.counter("io", "mtu_lowered")

    first = Stream(a, b, 40, size=1472)
    wait_for(has_smaller_datagrams, "smaller datagrams")
    first.run_for(1000).stop()
    Stream(a, b, 4, size=1472).run_for(500).expect_delivered()
