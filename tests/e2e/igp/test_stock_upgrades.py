"""What the IGP carried, upgraded boxes carry too. Hosts are set up only as the guide says."""
import contextlib
import ctypes
import json
import os
import signal
import socket
import subprocess
import time

import pytest

from calm_host import on_calm_host
from routers import wait_for
from test_capture import SHARE_A_NEXT_HOP, way_after
from test_supervisor import supervisor_of
from test_stock_routers import FIRST, SECOND, delivers, is_carried, model, run_from_page, stock, traffic

pytestmark = pytest.mark.root


@pytest.fixture
def make_network(tmp_path, bin_dir):
    def make(links, protocol="ospf", *options):
        (tmp_path / "map.json").write_text(json.dumps({
            "routers": [{"name": f"r{n}"} for n in sorted({end for link in links for end in link[:2]})],
            "links": [{"a": f"r{a}", "b": f"r{b}", "cost": cost} for a, b, cost in links]}))
        network = stock.StockNetwork(model.Topology(tmp_path / "map.json"), protocol, bin_dir, tmp_path, True,
                                     *options)
        stack.enter_context(network.running())
        return network
    with contextlib.ExitStack() as stack:
        yield make


def upgrade(network, router, edit=lambda text: text):
    folder = network.frrs[router].folder
    (folder / "network.keys").write_text(f"[[key]]\nid = 1\nsecret = '{stock.SECRET}'")
    run_from_page(network, router, "The box", id=router + 1, protocol=network.protocol,
                  prefix=f"{stock.customer_address(stock.CARRIED, router, 0)}/28")
    (folder / "router.toml").write_text(edit((folder / "router.toml").read_text()))
    network.start_plantaind(router)


def route_ipv6(network, routers=(FIRST, SECOND)):
    for router in routers:
        network.run_in(router, "sysctl -qw net.ipv6.conf.all.disable_ipv6=0 net.ipv6.conf.all.forwarding=1")


def patient(text):
    """A false alarm on a busy host would hand the traffic to the IGP, and so hide the fault."""
    return text + "[timers]\nsuspect_ms = 2000\ndead_ms = 4000\n"


@pytest.fixture
def start(make_network):
    def start_with_two_boxes(links):
        network = make_network(links)
        for router in FIRST, SECOND:
            upgrade(network, router, patient)
        network.await_igp()
        for near, far in (FIRST, SECOND), (SECOND, FIRST):  # Linux may tell of a circuit's carrier late.
            question = f"ip route show {stock.customer_address(stock.CARRIED, far, 0)}/28"
            wait_for(lambda: network.run_in(near, question), "the IGP's route to the customer")
        wait_for(lambda: is_carried(network), "the capture")
        return network
    return start_with_two_boxes


def way_of_customers(network, to=SECOND):
    far, near = (stock.customer_address(stock.CARRIED, router) for router in (to, FIRST))
    question = f"ip -j route get {far} from {near} iif cust1"
    with contextlib.suppress(subprocess.CalledProcessError):  # There is no route yet.
        return json.loads(network.run_in(FIRST, question))[0]["dev"]


def only_transit(text):
    return "".join(line for line in text.splitlines(True) if not line.startswith(("pref", "acc", "cap")))


def tunnels(network, router=FIRST):
    return sorted((each["neighbor"]["id"], each["interface"], each["status"])
                  for each in (network.show(router, "igp") or {}).get("tunnels", []))


def shares_of(network, router):
    """Of what the first box's customer sends to the second's, by the router's interface."""
    def sent():
        return {each["ifname"]: each["stats64"]["tx"]["bytes"]
                for each in json.loads(network.run_in(router, "ip -s -j link"))}
    before, stream = sent(), traffic.Stream(network, stock.CARRIED, FIRST, SECOND, size=1200)
    traffic.play([stream], 640, 1)
    return {name: (count - before[name]) / (640 * 1200) for name, count in sent().items()}


def test_a_tunnel_off_the_igps_route_comes_up_for_every_worker(make_network):
    network = make_network([(1, 3, 10), (3, 2, 10), (1, 4, 10), (4, 5, 25), (5, 2, 10)])
    for router in FIRST, SECOND:
        for link, end in network.topology.ports[router]:
            run_from_page(network, router, "Each OSPF link", interface=f"e{link}",
                          own=stock.link_address(link, end), peer=stock.link_address(link, 1 - end))
        upgrade(network, router, lambda text: "workers = 2\n" + only_transit(text))
    network.await_igp()

    def stay_up():
        return all(tunnels(network) == [(2, "e0", "up"), (2, "e2", "up")] and not time.sleep(0.1)
                   for _ in range(15))
    wait_for(stay_up, "both tunnels")


def test_a_box_says_that_it_has_no_tunnel_and_then_makes_one_past_a_shut_port(make_network):
    network = make_network([(1, 3, 10), (3, 2, 10)])
    network.run_in(FIRST, "ip link add old index 5000 type veth peer name far")
    network.run_in(FIRST, f"ip address add {stock.link_address(0, 0)}/31 dev old")
    upgrade(network, FIRST)
    wait_for(lambda: (network.show(FIRST, "igp") or {}).get("upgraded") == 1, "its own marker")
    assert network.plantain(FIRST, "show", "igp").returncode == 1
    upgrade(network, SECOND)
    wait_for(lambda: tunnels(network) == [(2, "e0", "up")], "the tunnel")
    assert network.plantain(FIRST, "show", "igp").returncode == 0


def test_flows_in_a_tunnel_share_equal_links(make_network):
    network = make_network([(3, 4, 10)] * 3 + [(1, 3, 10), (4, 2, 10)])
    for router in FIRST, SECOND:
        upgrade(network, router)
    network.await_igp()
    wait_for(lambda: is_carried(network), "the capture")
    shares = shares_of(network, 2)
    assert max(shares[f"e{link}"] for link in range(3)) < 0.85 < sum(shares.values())
    wait_for(lambda: delivers(network), "every packet to arrive")


def test_a_large_flow_that_fills_one_equal_link_costs_other_flows_less_than_with_the_igp(start):
    """It has 8 Mbit/s, and 64 others have 4 in all. The IGP alone would lose 8% of their packets."""
    network = start([(3, 4, 10)] * 4 + [(1, 3, 10), (4, 2, 10)])
    for link in range(4):
        network.run_in(2, f"tc qdisc add dev e{link} root tbf rate 6mbit burst 10k latency 30ms")
    small, large = (traffic.Stream(network, stock.CARRIED, FIRST, SECOND, 1000, flows) for flows in (64, 1))
    traffic.play([small, large, large], 500, 5)
    assert sum(number not in small.delays for number in range(1000, 2500)) < 0.08 * 1500


@pytest.mark.big
def test_a_large_flow_that_fills_one_of_four_equal_links_spares_most_other_flows(calm_host, start):
    """The large one has 8 Mbit/s, and the 64 others 4 in all. The IGP alone would hurt a quarter of those in
    every second, and lose 18% of their packets. A short burst of loss may hit them all (K80)."""
    network = start([(3, 4, 10)] * 4 + [(1, 3, 10), (4, 2, 10)])
    for link in range(4):
        network.run_in(2, f"tc qdisc add dev e{link} root tbf rate 2500kbit burst 10k latency 30ms")
    small, large = (traffic.Stream(network, stock.CARRIED, FIRST, SECOND, 1000, flows) for flows in (64, 1))
    traffic.play([small, large, large], 500, 5)
    lost = [number for number in range(1000, 2500) if number not in small.delays]
    assert len(lost) < 0.18 * 1500
    hurt = [{number % 64 for number in lost if number // 500 == second} for second in (2, 3, 4)]
    assert min(map(len, hurt)) <= 0.2 * 64


def test_a_covering_prefix_takes_nothing_that_the_host_has_a_longer_route_for(make_network):
    network = make_network([(4, 1, 10), (1, 3, 10), (3, 2, 10)])
    upgrade(network, FIRST)
    upgrade(network, SECOND, lambda text: text.replace('["172', '["0.0.0.0/0", "172.17.0.0/16", "172'))
    network.await_igp()
    customer = stock.customer_address(stock.CARRIED, FIRST)
    for prefix in "default", "172.0.0.0/8", "172.17.9.0/24":
        network.run_in(FIRST, f"ip route add {prefix} via {stock.link_address(0, 0)}")
    owed = {stock.customer_address(stock.CARRIED, SECOND): "pl0", "172.17.8.1": "pl0", "192.0.2.1": "pl0",
            stock.customer_address(stock.CARRIED, 3): "e0", "172.17.9.1": "e0", "172.18.0.1": "e0",
            stock.customer_address(stock.PLAIN, FIRST): "cust1"}

    def way_to(address):
        return json.loads(network.run_in(FIRST, f"ip -j route get {address} from {customer} iif cust1"))[0]
    wait_for(lambda: {address: way_to(address)["dev"] for address in owed} == owed, "the longest prefixes")
    with network.customers[FIRST].entered(), socket.socket(type=socket.SOCK_DGRAM) as sender, \
            socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_ICMP) as errors:
        errors.settimeout(10)
        sender.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 1)
        sender.sendto(b"x", (stock.customer_address(stock.CARRIED, SECOND), 9))
        assert errors.recv(999)[20] == 11, "time exceeded"


def test_a_boxs_rules_do_not_grow_with_the_lengths_of_prefixes_nor_yield_to_a_cached_route(make_network):
    def sh(text):
        return network.run_in(FIRST, "sh", text)

    network = make_network([(1, 3, 10), (3, 2, 10)])
    route_ipv6(network)
    prefixes = "".join(f'"20.0.0.0/{length}", ' for length in range(8, 20))
    upgrade(network, FIRST, patient)
    upgrade(network, SECOND, lambda text: patient(text).replace('["172', f'[{prefixes}"fd00:2::/64", "172'))
    network.await_igp()
    sh(SHARE_A_NEXT_HOP + "; ip route add fd99::/96 nhid 777")
    wait_for(lambda: is_carried(network) and way_after(sh, "fd99::1", "fd00:2::1") == "pl0", "the capture")
    time.sleep(1.5)  # The rules are looked at once a second.
    assert way_after(sh, "fd99::1", "fd00:2::1") == "pl0"
    assert sh("ip rule show iif cust1").count("\n") == 3


def test_a_shorter_route_that_has_lost_its_carrier_takes_none_of_a_boxs_packets(make_network):
    def way():
        return network.run_in(FIRST, "sh", "ip route get 20.1.0.1 from 20.9.0.2 iif cust1 2>&1 || :")

    network = make_network([(1, 3, 10), (3, 2, 10)])
    network.run_in(FIRST, "sh", "ip link add office up type veth peer name far; ip link set far up;"
                   "ip route add 20.0.0.0/8 dev office")
    upgrade(network, FIRST, patient)
    upgrade(network, SECOND, lambda text: patient(text).replace('["172', '["20.1.0.0/16", "172'))
    wait_for(lambda: "dev pl0" in way(), "the capture")
    network.run_in(FIRST, "ip link set far down")
    wait_for(lambda: "linkdown" in network.run_in(FIRST, "ip route show 20.0.0.0/8"), "the carrier to go")
    time.sleep(1.5)
    assert "dev pl0" in way()


def test_a_prefix_that_the_igp_has_moved_is_not_carried_to_its_old_box(make_network):
    network = make_network([(4, 1, 10), (1, 3, 10), (3, 2, 10)])
    for router in FIRST, SECOND:
        upgrade(network, router)
    wait_for(lambda: network.await_igp() or is_carried(network), "the capture")
    network.run_in(3, f"ip address add {stock.customer_address(stock.CARRIED, SECOND, 4)}/28 dev cust1")
    network.run_in(SECOND, "ip link set cust1 down")
    wait_for(lambda: "pl0" not in network.run_in(FIRST, "ip route show table all proto 112"), "no route")
    network.run_in(SECOND, "ip link set cust1 up")
    wait_for(lambda: "pl0" in network.run_in(FIRST, "ip route show table all proto 112"), "its return")


def test_a_firewalls_reload_leaves_a_crashed_boxs_traffic_with_the_igp(make_network):
    network = make_network([(1, 3, 10), (3, 2, 10)])
    for router in FIRST, SECOND:
        upgrade(network, router)
    network.await_igp()
    wait_for(lambda: is_carried(network), "the capture")
    network.plantainds[FIRST].kill()
    network.plantainds[FIRST].wait()
    network.run_in(FIRST, "nft flush ruleset")
    wait_for(lambda: delivers(network), "the IGP to carry it")


def test_the_lease_that_an_earlier_id_left_is_removed(make_network):
    network = make_network([(1, 3, 10), (3, 2, 10)])
    network.run_in(FIRST, "nft -f -", "table inet plantain9 { set running { type mark; }; }\n"
                                      "table inet plantain_filter {}\n")
    upgrade(network, FIRST)
    wait_for(lambda: "plantain1" in network.run_in(FIRST, "nft list tables"), "its own")
    assert network.run_in(FIRST, "nft list tables").split()[2::3] == ["loops", "plantain_filter", "plantain1"]


@pytest.mark.parametrize("kind", ["blackhole", "unreachable"])
def test_a_discarding_aggregate_hides_no_ipv6_prefix_that_the_igp_lacks(make_network, kind):
    network = make_network([(1, 3, 10), (3, 2, 10)])
    route_ipv6(network)
    network.run_in(FIRST, f"ip route add {kind} fd00::/16")
    upgrade(network, FIRST)
    upgrade(network, SECOND, lambda text: text.replace('["172', '["fd00:2::/32", "172'))
    wait_for(lambda: "pl0" in network.run_in(FIRST, "sh", "ip route get fd00:2::1 iif cust1 2>&1 || true"),
             "the capture")


def test_traffic_keeps_to_the_igps_route_across_a_box_whose_router_has_crashed(make_network):
    network = make_network([(1, 4, 10), (4, 3, 10), (3, 2, 10), (1, 5, 1000), (5, 2, 1000)])
    for router in FIRST, SECOND, 2:
        upgrade(network, router)
    network.await_igp()
    before = [(2, "e3", "up"), (3, "e0", "up")]
    wait_for(lambda: tunnels(network) == before, "the tunnels")
    network.plantainds[2].kill()
    network.plantainds[2].wait()
    wait_for(lambda: (2, "e0", "up") in tunnels(network), "a tunnel across it")
    wait_for(lambda: shares_of(network, FIRST)["e0"] > 0.8, "the traffic to return")
    network.start_plantaind(2)
    wait_for(lambda: tunnels(network) == before, "that tunnel to go")


@on_calm_host
def test_a_firewalls_reload_leaves_a_frozen_boxs_traffic_with_the_igp(start):
    network = start([(1, 3, 10), (3, 2, 10)])
    network.plantainds[FIRST].send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    network.run_in(FIRST, "nft flush ruleset")
    time.sleep(1)
    assert network.run_in(FIRST, "nft list tables") == ""
    wait_for(lambda: way_of_customers(network) == "e0", "the IGP's route", 0.8)
    wait_for(lambda: delivers(network), "the far box to give way too")
    network.plantainds[FIRST].send_signal(signal.SIGCONT)
    wait_for(lambda: way_of_customers(network) == "pl0", "the capture")


@on_calm_host
def test_a_prefix_that_has_moved_to_an_external_route_is_not_carried_to_its_old_box(start):
    network = start([(4, 1, 10), (1, 3, 10), (3, 2, 10)])
    prefix = f"{stock.customer_address(stock.CARRIED, SECOND, 0)}/28"
    network.run_in(3, f"ip route add {prefix} dev cust1 metric 100")
    network.frrs[3].configure("router ospf", "redistribute kernel")
    network.run_in(SECOND, "ip link set cust1 down")
    wait_for(lambda: "dev e0" in network.run_in(FIRST, f"ip route show {prefix}"), "the IGP to move it")
    wait_for(lambda: way_of_customers(network) == "e0", "the IGP's route", 2)
    network.run_in(SECOND, "ip link set cust1 up")
    wait_for(lambda: way_of_customers(network) == "pl0", "its return")


@on_calm_host
def test_a_prefix_that_the_igp_has_withdrawn_is_left_to_its_covering_route(start):
    network = start([(4, 1, 10), (1, 3, 10), (3, 2, 10)])
    prefix = f"{stock.customer_address(stock.CARRIED, SECOND, 0)}/28"
    network.run_in(3, "ip route add 172.16.0.0/12 dev cust1")
    network.frrs[3].configure("router ospf", "redistribute kernel")
    network.run_in(SECOND, "ip link set cust1 down")
    wait_for(lambda: network.run_in(FIRST, "ip route show 172.16.0.0/12") and
             not network.run_in(FIRST, f"ip route show {prefix}"), "the IGP to withdraw it")
    wait_for(lambda: way_of_customers(network) == "e0", "the IGP's route", 2)
    network.run_in(SECOND, "ip link set cust1 up")
    wait_for(lambda: way_of_customers(network) == "pl0", "its return")


def test_an_aggregate_that_the_host_discards_takes_nothing_from_the_igps_longer_routes(make_network):
    network = make_network([(4, 1, 10), (1, 3, 10), (3, 2, 10)])
    network.run_in(FIRST, "ip route add blackhole 172.0.0.0/8")
    upgrade(network, FIRST, patient)
    upgrade(network, SECOND, lambda text: patient(text).replace('["172', '["172.0.0.0/8", "172'))
    network.await_igp()
    wait_for(lambda: "172.0.0.0/8 dev pl0 table 1120100001" in network.run_in(FIRST, "ip route show table 0"),
             "the aggregate's route")
    time.sleep(1)
    assert way_of_customers(network, 3) == "e0"


def test_a_box_whose_device_has_no_ipv6_draws_none(make_network):
    def carried():
        return {each["dst"] for version in (4, 6) for each in json.loads(
            network.run_in(FIRST, f"ip -j -{version} route show table all dev pl0 proto 112"))}

    network = make_network([(1, 3, 10), (3, 2, 10)])
    route_ipv6(network)
    upgrade(network, FIRST, patient)
    upgrade(network, SECOND, lambda text: patient(text).replace('["172', '["fd00:2::/32", "172'))
    ipv4 = {f"{stock.customer_address(stock.CARRIED, SECOND, 0)}/28"}
    for is_off in 0, 1, 0:
        network.run_in(SECOND, f"sysctl -qw net.ipv6.conf.pl0.disable_ipv6={is_off}")
        wait_for(lambda: carried() == ipv4 | (set() if is_off else {"fd00:2::/32"}), "the prefixes")


@on_calm_host
def test_a_box_with_many_routes_behind_a_discarding_default_resumes_at_once_and_leaves_nothing(make_network):
    """The first box throws each of those routes before it takes the second's default."""
    def is_captured():
        return all("pl0" in network.run_in(FIRST, "sh", f"ip route get {to} from 1.1.1.1 iif cust1 2>&1 || :")
                   for to in ("172.18.0.1", "192.0.2.1"))

    network = make_network([(1, 3, 10), (3, 2, 10)])
    many = (f"route add {30 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24 dev e0 proto kernel\n"
            for n in range(100_000))
    network.run_in(FIRST, "ip -batch -", "".join(["route add unreachable default\n", *many]))
    network.run_in(FIRST, "ip route add 1.1.1.1 dev cust1")
    upgrade(network, FIRST, patient)
    upgrade(network, SECOND,
            lambda text: patient(text).replace('["172', '["0.0.0.0/0", "172.18.0.0/24", "172'))
    wait_for(is_captured, "the capture")
    router = network.plantainds[FIRST]
    for _ in range(2):
        router.send_signal(signal.SIGSTOP)
        wait_for(lambda: not network.run_in(FIRST, "ip route show table all dev pl0 proto 112"), "no routes")
        router.send_signal(signal.SIGCONT)
        wait_for(is_captured, "the capture", 2)
    router.terminate()
    router.wait()
    wait_for(lambda: not network.run_in(FIRST, "ip route show table all proto 112"), "the throws to go")
    assert "proto 112" not in network.run_in(FIRST, "ip rule")


@contextlib.contextmanager
def adopting_orphans():
    """Linux would otherwise wake a stopped process whose parent ends."""
    set_child_subreaper, prctl = 36, ctypes.CDLL(None).prctl
    assert prctl(set_child_subreaper, ctypes.c_ulong(1)) == 0
    try:
        yield
    finally:
        prctl(set_child_subreaper, ctypes.c_ulong(0))


def test_a_box_whose_local_rule_comes_late_still_captures(make_network):
    """As on a host with VRFs. The lease is renewed by a datagram from one of the tunnels' ports."""
    network = make_network([(1, 3, 10), (3, 2, 10)])
    network.run_in(FIRST, "sh -e", "ip rule add priority 32765 lookup local; ip rule del priority 0")
    for router in FIRST, SECOND:
        upgrade(network, router, patient)
    network.await_igp()
    wait_for(lambda: is_carried(network), "the capture")
    time.sleep(1)
    assert "expires" in network.run_in(FIRST, "nft list ruleset")


def test_a_late_supervisor_removes_nothing_of_a_successor_that_has_made_its_own_device(make_network):
    def has_bypass():
        routes = network.run_in(FIRST, "ip route show table all proto 112")
        return "throw 30.0.0.0/24 table 1120100001" in routes and "default dev pl0 table 1120100001" in routes

    network = make_network([(1, 3, 10), (3, 2, 10)])
    network.run_in(FIRST, "ip -batch -", "route add unreachable default\nroute add 30.0.0.0/24 dev e0\n")
    upgrade(network, FIRST, lambda text: network.run_in(FIRST, "ip link del pl0") + patient(text))
    upgrade(network, SECOND, lambda text: patient(text).replace('["172', '["0.0.0.0/0", "172'))
    wait_for(has_bypass, "the routes")
    supervisor = supervisor_of(network.plantainds[FIRST])
    with adopting_orphans():
        os.kill(supervisor, signal.SIGSTOP)
        network.plantainds[FIRST].kill()
        network.plantainds[FIRST].wait()
    try:
        network.start_plantaind(FIRST)
        wait_for(has_bypass, "the successor's routes")
        os.kill(successors := supervisor_of(network.plantainds[FIRST]), signal.SIGSTOP)
        network.plantainds[FIRST].send_signal(signal.SIGSTOP)  # Or it would put them back.
    finally:
        os.kill(supervisor, signal.SIGCONT)
        status = os.waitpid(supervisor, 0)[1]
    was_spared = has_bypass()
    os.kill(successors, signal.SIGCONT)
    assert status == 0 and was_spared


def start_ospf3(network, router):
    frr = network.frrs[router]
    for link, _ in network.topology.ports[router]:  # Both ends have the same Ethernet address.
        network.run_in(router, f"ip -6 address flush dev e{link}")
        network.run_in(router, f"ip address add fe80::{router + 1}/64 dev e{link} nodad")
    links = (f"interface e{link}\n ipv6 ospf6 network point-to-point\n ipv6 ospf6 hello-interval 1\n"
             " ipv6 ospf6 retransmit-interval 1\n ipv6 ospf6 area 0.0.0.0\n"
             for link, _ in network.topology.ports[router])
    (frr.folder / "ospf6d.conf").write_text(
        f"router ospf6\n ospf6 router-id {network.name_in_igp(router)}\n timers lsa min-arrival 0\nexit\n"
        f"interface cust1\n ipv6 ospf6 passive\n ipv6 ospf6 area 0.0.0.0\n{''.join(links)}")
    frr.daemons.append(frr.spawn("/usr/lib/frr/ospf6d", "-f", "/run/frr/ospf6d.conf", "-P0"))


@on_calm_host
def test_an_ipv6_prefix_that_has_moved_beside_ospf_is_not_carried_to_its_old_box(make_network):
    """It moves to the stock router between the boxes, so the first box's route for it stays as it was."""
    def way():
        return network.run_in(FIRST, "sh", "ip route get fd00:2::1 iif cust1 2>&1 || :")

    def origins():
        (area,) = json.loads(subprocess.check_output(
            ["vtysh", "--vty_socket", network.frrs[FIRST].folder, "-d", "ospf6d", "-c",
             "show ipv6 ospf6 database intra-prefix json"]))["areaScopedLinkStateDb"]
        return {each["advRouter"] for each in area["lsa"]
                if each.get("payload") == "fd00:2::/64" and each["age"] < 3600}

    network = make_network([(1, 3, 10), (3, 2, 10)])
    route_ipv6(network, range(3))
    network.run_in(SECOND, "ip address add fd00:2::1/64 dev cust1")
    for router in range(3):
        start_ospf3(network, router)
    upgrade(network, FIRST, patient)
    upgrade(network, SECOND, lambda text: patient(text).replace('["172', '["fd00:2::/64", "172'))
    wait_for(lambda: network.run_in(FIRST, "ip -6 route show fd00:2::/64") and "pl0" in way(), "both routes")
    network.run_in(2, "ip address add fd00:2::1/64 dev cust1")
    network.run_in(SECOND, "ip address del fd00:2::1/64 dev cust1")
    wait_for(lambda: origins() == {network.name_in_igp(2)}, "OSPFv3 to move it")
    wait_for(lambda: "dev e0" in way(), "the IGP's route", 2)
    assert way_of_customers(network) == "pl0"


def test_a_loose_source_filter_ends_no_tunnel_while_the_igp_has_no_route_back(start):
    def refused():
        return json.loads(network.run_in(SECOND, "nstat -jzsa TcpExtIPReversePathFilter"))["kernel"]

    network = start([(1, 3, 10), (3, 2, 10)])
    assert network.run_in(SECOND, "sysctl -n net.ipv4.conf.all.rp_filter").strip() == "0"
    network.run_in(SECOND, "sysctl -w net.ipv4.conf.all.rp_filter=2")
    network.run_in(SECOND, f"ip route add throw {stock.link_address(0, 0)}/32")
    before = refused()
    time.sleep(0.5)
    assert refused() == before
    wait_for(lambda: delivers(network), "every packet to arrive")


def test_boxes_carry_the_jumbo_packets_that_the_igp_did(start):
    network = start([(1, 3, 10), (3, 2, 10)])
    for router in FIRST, SECOND:
        network.run_in(router, "ip link set cust1 mtu 9000")
        with network.customers[router].entered():
            subprocess.run(["ip", "link", "set", "cust1", "mtu", "9000"], check=True)
    wait_for(lambda: is_carried(network, SECOND, FIRST), "the way back")
    near, far = (stock.customer_address(stock.CARRIED, router) for router in (FIRST, SECOND))
    with network.customers[FIRST].entered():
        subprocess.run(["ping", "-Mdo", "-s8000", "-c1", "-w10", "-I", near, far], check=True)
