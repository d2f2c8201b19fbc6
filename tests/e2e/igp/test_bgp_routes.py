"""Runs "BGP's routes" of docs/guide/stock-routers.md: what BGP sends to a box's loopback spreads."""
import os
import signal
import subprocess

import pytest

from routers import wait_for
from test_stock_routers import (FIRST, LINKS, SECOND, STOCK, await_paths, block, both_protocols, model, stock,
                                traffic, upgrade, write_map)

pytestmark = pytest.mark.root

# Only BGP knows these customers' addresses.
BY_BGP = "172.18.0.0"
SPEAKERS = FIRST, SECOND, STOCK


def run(network, router, script, **variables):
    """With the router's own FRR sockets."""
    with network.wires.spaces[router].entered():
        return subprocess.run(
            ["sh", "-ec", f'vtysh() {{ command vtysh --vty_socket . --config_dir "$PWD" "$@"; }}\n{script}'],
            cwd=network.frrs[router].folder, check=True, stdout=subprocess.PIPE, text=True,
            env=os.environ | {name: str(value) for name, value in variables.items()}).stdout


def at_customer(network, router, script):
    with network.customers[router].entered():
        return subprocess.run(["sh", "-ec", script], stdout=subprocess.PIPE, text=True).stdout


def start_bgp(network, router):
    """The IGP has no IPv6 here, so a static route resolves those next hops, and delivers nothing."""
    frr, number = network.frrs[router], router + 1
    customer, gateway = stock.customer_address(BY_BGP, router), stock.customer_address(stock.PLAIN, router, 1)
    run(network, router, "sysctl -qw net.ipv6.conf.all.disable_ipv6=0 net.ipv6.conf.all.forwarding=1;"
        f"ip address add fd00:18:{number}::1/64 dev cust1 nodad; ip route add fd00:10::/64 dev cust1;"
        f"ip route add {customer} dev cust1; touch vtysh.conf")
    at_customer(network, router, "sysctl -qw net.ipv6.conf.all.disable_ipv6=0;"
                f"ip address add {customer}/32 dev cust1;"
                f"ip address add fd00:18:{number}::2/64 dev cust1 nodad;"
                f"ip route add default via fd00:18:{number}::1;"
                f"ip route replace default via {gateway} src {customer}")
    (frr.folder / "bgpd.conf").write_text("\n".join([
        f"route-map self permit 1\n set ipv6 next-hop global fd00:10::{number}",
        f"router bgp 64500\n bgp router-id {stock.loopback(router)}\n no bgp network import-check",
        " neighbor all peer-group\n neighbor all remote-as internal\n neighbor all timers connect 1",
        f" neighbor all update-source {stock.loopback(router)}",
        *(f" neighbor {stock.loopback(far)} peer-group all" for far in SPEAKERS if far != router),
        f" address-family ipv4 unicast\n  network {customer}/32\n exit-address-family",
        f" address-family ipv6 unicast\n  network fd00:18:{number}::/64\n  neighbor all activate",
        "  neighbor all route-map self out\n"]))
    frr.daemons.append(frr.spawn("/usr/lib/frr/bgpd", "-f", "/run/frr/bgpd.conf", "-P0", "--limit-fds=1024"))
    wait_for((frr.folder / "bgpd.vty").exists, "bgpd to start")


def carry_bgp(network, router):
    marker, file = stock.MARKERS[router + 1], network.frrs[router].folder / "router.toml"
    text = file.read_text().replace("prefixes = [", f'prefixes = ["{stock.loopback(router)}/32", ')
    file.write_text(f'capture.host_addresses = ["{marker}"]\n{text}')
    wait_for(lambda: network.plantain(router, "reload").returncode == 0, "the reload")
    run(network, router, block("The boxes' VXLAN"), id=router + 1)


def point_at(network, router, far):
    run(network, router, block("Each far box"), far=far + 1, far4=stock.loopback(far),
        far6=f"fd00:10::{far + 1}", **{"as": 64500})


def delivers(network):
    streams = [traffic.Stream(network, BY_BGP, *pair) for pair in [(FIRST, SECOND), (SECOND, FIRST)]]
    traffic.play(streams, 1280, 0.2)
    return (all(stream.lost() == stream.duplicated == 0 for stream in streams)
            and "1 received" in at_customer(network, FIRST, "ping -c1 -W1 fd00:18:2::2"))


def spreads(network):
    def sent():
        return [port["counters"]["packets_out"] for port in network.show(FIRST, "neighbors")]

    before = sent()
    return delivers(network) and sum(now >= then + 40 for now, then in zip(sent(), before)) == 2


@both_protocols
def test_bgps_routes_by_a_box_spread_and_fall_back_on_the_igp_unchanged(protocol, tmp_path, bin_dir):
    def routes():
        return run(network, FIRST, "ip route show protocol bgp; ip -6 route show protocol bgp")

    def way_to(router):
        return run(network, FIRST, f"ip route show {stock.customer_address(BY_BGP, router)}")

    topology = model.Topology(write_map(tmp_path, LINKS))
    network = stock.StockNetwork(topology, protocol, bin_dir, tmp_path, is_quick=True)
    with network.running():
        for router in FIRST, SECOND:
            upgrade(network, router)
        for router in SPEAKERS:
            start_bgp(network, router)
        network.await_igp()
        await_paths(network, [[3, 4, 5]], [[6, 7]])
        wait_for(lambda: " dev e" in way_to(SECOND) and " dev e" in way_to(STOCK), "BGP's routes")
        for router in FIRST, SECOND:
            carry_bgp(network, router)
        for router, far in (FIRST, SECOND), (SECOND, FIRST):
            point_at(network, router, far)
        wait_for(lambda: spreads(network), "both tunnels to carry it", 60)
        assert " dev e" in way_to(STOCK)

        before = routes()
        for router in FIRST, SECOND:
            for end in signal.SIGSTOP, signal.SIGKILL:
                network.plantainds[router].send_signal(end)
                wait_for(lambda: delivers(network), "the IGP to carry it")
                assert routes() == before
            network.plantainds[router].wait()
            network.start_plantaind(router)
            await_paths(network, [[3, 4, 5]], [[6, 7]])
            wait_for(lambda: spreads(network), "both tunnels to carry it again")

        at_customer(network, FIRST, "ip link add forged up address 02:00:00:00:00:09 type vxlan id 112 "
                    f"remote {stock.MARKERS[FIRST + 1]} dstport 4789;"
                    "ip address add 10.254.9.9/16 dev forged; ping -c1 -W0.2 10.254.0.1")
        assert "packets 0 " not in run(network, FIRST, "nft list table inet boxes")

        run(network, FIRST, "ip link set boxes down; ip link set boxes up")
        wait_for(lambda: point_at(network, FIRST, SECOND) or spreads(network), "the page's cure for a bounce")

        network.plantainds[SECOND].terminate()
        network.plantainds[SECOND].wait()
        marker = stock.MARKERS[SECOND + 1]
        run(network, SECOND, f"ip address del {marker}/32 dev lo")
        wait_for(lambda: not run(network, FIRST, f"ip route show {marker}"), "the marker to go")
        wait_for(lambda: delivers(network), "the IGP to carry it to a box that has been taken out")

        run(network, SECOND, f"ip address del {stock.loopback(SECOND)}/32 dev lo")
        wait_for(lambda: not way_to(SECOND), "BGP to follow the IGP")
