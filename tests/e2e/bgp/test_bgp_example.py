"""Runs docs/guide/bgp.md with Debian's BIRD and FRR. The upstreams and the customer run BIRD."""
import json
import os
import signal
import time

import pytest

from bgp_speakers import Bird, Frr
from borders import CIRCUITS, CUSTOMER, NEAR_NORTH, NEAR_SOUTH, PAGE, SPEAKERS, Borders, from_page
from calm_host import on_calm_host
from known_issues import expect_owed, known_issue
from routers import wait_for
from test_bgp_tables import wait_for_exits, wait_for_metrics
from test_supervisor import supervisor_of
from test_wrong_exits import BORDER
from wired_hosts import Host, endpoint

pytestmark = pytest.mark.root

BIRD, FRR = (Bird, "BIRD 2", "bird.conf"), (Frr, "FRR 8", "frr.conf")
HALVES = {"first": ["198.51.100.0/25", "3fff:1::/32"], "second": ["198.51.100.128/25", "3fff:2::/32"]}


def neighbors_config(name, number):
    """An upstream's path to the other's half of the Internet is longer, and so is the customer's backup."""
    prepend = f"bgp_path.prepend({number});"
    routes = {"203.0.113.0/24": "", "2001:db8:c::/48": ""}
    if name != "customer":
        routes = {prefix: "" if near == name else f"{{ {prepend} }}"
                  for near in HALVES for prefix in HALVES[near]}
        routes |= {"0.0.0.0/0": "", "::/0": ""}
    text = f"router id {number}; protocol device {{}}\n"
    for family in "ipv4", "ipv6":
        listed = "".join(f"route {prefix} blackhole {path};" for prefix, path in routes.items()
                         if (":" in prefix) == (family == "ipv6"))
        text += f"protocol static {{ {family}; {listed} }}\n"
        text += f"protocol kernel {{ {family} {{ export where source = RTS_BGP; }}; }}\n"
    for router, _, far, net in CIRCUITS:
        is_backup = (router, far) == ("south", "customer")
        channel = (f"{{ preference {100 - is_backup}; import all; "
                   f"export filter {{ if source != RTS_STATIC then reject;"
                   f"{prepend * is_backup} accept; }}; }};")
        if far == name:
            text += (f"protocol bgp {{ local as {number}; neighbor 172.{net}.{SPEAKERS[router]}.1 as 64500;"
                     "connect delay time 1; connect retry time 1; error wait time 1, 1;"
                     f"ipv4 {channel} ipv6 {channel} }}\n")
    return text


def start_speaker(borders, name, kind, page=PAGE):
    speaker, title, file = kind
    text = (borders.run_from_page(name, title, page) / file).read_text()
    borders.speakers[name] = speaker(borders.network, borders.hosts[name], text)


def with_bgp(borders, kind, page=PAGE, edit=lambda text, name: text):
    for name in SPEAKERS:
        start_speaker(borders, name, kind, page)
    for name, number in ("first", 64501), ("second", 64502), ("customer", 64510):
        Bird(borders.network, borders.hosts[name], edit(neighbors_config(name, number), name))
    return borders


@pytest.fixture(params=[BIRD, FRR], ids=["bird", "frr"])
def borders(network, request):
    return with_bgp(Borders(network), request.param)


def wait_until_all_is_well(borders):
    for upstream, addresses in ("first", NEAR_NORTH), ("second", NEAR_SOUTH):
        borders.wait_for_delivery("customer", CUSTOMER, addresses, upstream)
        borders.wait_for_delivery(upstream, NEAR_NORTH, CUSTOMER, "customer")


def wait_until_north_draws_no_traffic(borders, timeout):
    wait_for(lambda: "via" not in borders.hosts["first"].sh("ip route; ip -6 route"), "the withdrawal",
             timeout)


def check_filters(borders):
    for name, forged, far in ("customer", "198.18.0.1", NEAR_NORTH), ("first", "10.9.9.9", CUSTOMER):
        borders.hosts[name].sh(f"ip address add {forged} dev lo")
        assert borders.send(name, forged, far[0], patience=0.3) == {}


def check_backup_circuit(borders):
    """What the customer sends there crosses both of south's paths to north, and the answers come by edge."""
    def crosses_both():
        before = [port["counters"]["packets_in"] for port in borders.routers["north"].ask("neighbors")]
        assert borders.send("customer", CUSTOMER[0], NEAR_NORTH[0], count=200) == {"first": 200}
        return all(port["counters"]["packets_in"] >= count + 15
                   for port, count in zip(borders.routers["north"].ask("neighbors"), before))

    wait_for(lambda: "pl0" in borders.hosts["south"].sh(f"ip route show {HALVES['first'][0]}"),
             "south to prefer north")
    borders.hosts["customer"].sh(f"ip route add {NEAR_NORTH[0]} via 172.17.2.1")
    borders.wait_for_delivery("customer", CUSTOMER, NEAR_NORTH, "first")
    wait_for(crosses_both, "both paths to be used")
    borders.transfer_by_tcp()
    borders.hosts["customer"].sh(f"ip route del {NEAR_NORTH[0]}")


def test_the_example_carries_traffic_through_a_failure_of_each_part(borders):
    wait_until_all_is_well(borders)
    assert sum(entry["prefix_count"] for entry in borders.routers["core"].ask("database")) == 14
    check_filters(borders)
    check_backup_circuit(borders)

    borders.hosts["first"].sh("ip link set north down")
    borders.wait_for_delivery("customer", CUSTOMER, NEAR_NORTH, "second")
    borders.hosts["first"].sh("ip link set north up")
    wait_until_all_is_well(borders)

    borders.set_norths_links("down")
    borders.wait_for_delivery("customer", CUSTOMER, NEAR_NORTH, "second")
    wait_until_north_draws_no_traffic(borders, timeout=30)
    borders.set_norths_links("up")
    wait_until_all_is_well(borders)

    borders.routers["north"].kill()
    borders.start("north")
    wait_until_all_is_well(borders)

    borders.hosts["customer"].sh("ip link set edge down")
    wait_until_all_is_well(borders)


def test_a_border_is_a_backup_again_after_its_upstreams_interface_was_down(borders):
    wait_for_exits(borders, "north", "south")
    borders.hosts["south"].sh("ip link set upstream1 down")
    wait_for_exits(borders, "north")
    borders.hosts["south"].sh("ip link set upstream1 up")
    wait_for_exits(borders, "north", "south")


@on_calm_host
def test_a_border_that_stays_crashed_draws_no_traffic(borders):
    wait_until_all_is_well(borders)
    borders.routers["north"].kill()
    wait_until_north_draws_no_traffic(borders, timeout=3)
    borders.start("north")
    wait_until_all_is_well(borders)


def test_a_border_that_stands_still_draws_no_traffic(borders):
    wait_until_all_is_well(borders)
    borders.hosts["north"].sh("nft delete table inet backstop")
    borders.routers["north"].pause()
    try:
        wait_until_north_draws_no_traffic(borders, timeout=10)
        borders.wait_for_delivery("customer", CUSTOMER, NEAR_NORTH, "second")
    finally:
        borders.routers["north"].process.send_signal(signal.SIGCONT)
    wait_until_all_is_well(borders)


def signal_service(router, number):
    """The supervisor first, or it would act."""
    processes = supervisor_of(router.process), router.process.pid
    for process in processes:
        os.kill(process, number)
    return processes


def test_a_border_whose_whole_service_stands_still_draws_no_traffic(borders):
    wait_until_all_is_well(borders)
    processes = signal_service(borders.routers["north"], signal.SIGSTOP)
    try:
        wait_until_north_draws_no_traffic(borders, timeout=10)
    finally:
        for process in processes:
            os.kill(process, signal.SIGCONT)
    wait_until_all_is_well(borders)


@pytest.mark.parametrize("borders", [FRR], ids=["frr"], indirect=True)
def test_a_new_session_sends_its_routes_at_once(borders):
    """FRR would wait for over a second, every time."""
    def session():
        return json.loads(vtysh("-c", "show bgp ipv4 unicast summary json"))["peers"]["10.255.0.3"]

    def is_prompt():
        vtysh("-c", "clear bgp 10.255.0.3")
        asked = opened = time.monotonic()
        while (peer := session())["state"] != "Established" or not peer["pfxRcd"]:
            opened = opened if peer["state"] == "Established" else asked
            assert (asked := time.monotonic()) < opened + 30
        return time.monotonic() < opened + 0.9

    vtysh = borders.speakers["north"].vtysh
    wait_until_all_is_well(borders)
    assert any(is_prompt() for _ in range(3))


@known_issue("the backstop ends the sessions, and FRR takes seconds to open them again")
@pytest.mark.parametrize("borders", [FRR], ids=["frr"], indirect=True)
def test_a_frozen_service_keeps_its_ibgp_sessions_for_its_return(borders):
    def has_sessions():
        return "BGP state = Established" in borders.speakers["north"].vtysh(
            "-c", "show bgp neighbors 10.255.0.3")

    wait_for(has_sessions, "the session")
    wait_until_all_is_well(borders)
    processes = signal_service(borders.routers["north"], signal.SIGSTOP)
    try:
        wait_until_north_draws_no_traffic(borders, timeout=10)
        expect_owed(has_sessions(), True, False)
    finally:
        for process in processes:
            os.kill(process, signal.SIGCONT)


@on_calm_host
@pytest.mark.parametrize("kind", [BIRD, FRR], ids=["bird", "frr"])
def test_a_border_whose_processes_are_both_killed_draws_no_traffic(network, kind):
    """TCP's timeouts are linear only with few packets in flight, and not with BBR. Reno stands for Debian's
    CUBIC, which a namespace may not be allowed."""
    borders = Borders(network)
    borders.hosts["north"].sh("sysctl -qw net.ipv4.tcp_congestion_control=reno")
    wait_until_all_is_well(with_bgp(borders, kind))
    changes = borders.watch_routes("north")
    wait_for(lambda: time.sleep(2) or not changes(), "BGP to settle")
    signal_service(borders.routers["north"], signal.SIGKILL)
    borders.routers["north"].kill()
    wait_until_north_draws_no_traffic(borders, timeout=3)


def test_the_backstop_spares_a_border_whose_links_use_ipv6_even_as_it_is_loaded(network):
    near, far = Host(network), Host(network)
    near.wire(far, "wire", "fd00:1::1/64", "fd00:1::2/64")
    a = network.add("a", listen=endpoint("fd00:1::1"), **BORDER)
    b = network.add("b", listen=endpoint("fd00:1::2"))
    for port, address in zip(network.link(a, b), ("fd00:1::2", "fd00:1::1")):
        port["neighbor"] = endpoint(address)
    assert "expires" in near.sh(f"n=3\n{from_page('The host')}nft list set inet backstop running")
    a.start(wrapper=near.wrapper)
    b.start(wrapper=far.wrapper)
    time.sleep(2)
    wait_for(lambda: "expires" in near.sh("nft list set inet backstop running"), "a renewal")


def test_the_backstop_leaves_a_router_that_stands_still_to_its_watcher(borders):
    """The watcher waits 1.5 s longer than the neighbours' 4 s."""
    wait_until_all_is_well(borders)
    wait_until_south_goes_by_edge(borders)
    changes = borders.watch_routes("south")
    wait_for(lambda: time.sleep(3) or not changes(), "BGP to settle")
    stall(borders, "south", 2.8)
    wait_until_all_is_well(borders)
    assert changes() == []


def test_no_packet_for_a_border_that_is_away_leaves_tcp_waiting(borders):
    """What TCP has sent, it sends again only after waits that double."""
    def way():
        return borders.hosts["south"].sh("ip route get 10.255.0.1 from 10.255.0.2 2>&1 || true")

    wait_until_all_is_well(borders)
    borders.set_norths_links("down")
    wait_for(lambda: " dev " not in way(), "south to refuse its packets for north", timeout=10)
    borders.hosts["customer"].sh("ip link set edge down")
    borders.set_norths_links("up")
    wait_until_all_is_well(borders)


def test_seconds_of_loss_between_the_bgp_daemons_cost_no_other_traffic(borders):
    """As when one customer overloads a border."""
    wait_until_all_is_well(borders)
    time.sleep(3)  # BFD, if a recipe had it, would start slowly.
    borders.hosts["edge"].sh("nft 'table ip t { chain c { type filter hook output priority 0;"
                             "ip saddr 10.255.0.3 drop; }; }'")
    assert borders.send("customer", CUSTOMER[0], NEAR_NORTH[0], count=2500) == {"first": 2500}


def test_no_shorter_route_of_the_backbones_or_the_hosts_resolves_a_stopped_border(borders):
    borders.hosts["south"].sh("ip route add 10.0.0.0/8 via 172.16.2.2;"
                              "ip route add fd00::/8 via fd00:16:2::2")
    borders.add_prefixes("north", "0.0.0.0/0", "::/0")
    wait_until_all_is_well(borders)
    wait_until_south_goes_by_edge(borders)
    borders.routers["edge"].stop()
    borders.wait_for_delivery("second", NEAR_SOUTH, CUSTOMER, "customer")


def wait_until_south_goes_by_edge(borders):
    wait_for(lambda: {("203.0.113.0/24", "240.112.0.3"), ("2001:db8:c::/48", "fe80::112:3")}
             <= {(each["dst"], each.get("gateway")) for each in borders.routes("south")},
             "the customer's routes by edge")


def test_a_backup_circuit_takes_over_before_bgp_hears_and_only_then(borders):
    """South is nearer to both upstreams than edge. Their BGP daemons stand still, and so change nothing."""
    def by_backup():
        (circuit,) = json.loads(borders.hosts["south"].sh("ip -json -stats link show cust1"))
        return circuit["stats64"]["tx"]["packets"]

    def reaches_customer():
        for upstream in "first", "second":
            borders.wait_for_delivery(upstream, NEAR_NORTH, CUSTOMER, "customer")

    wait_until_all_is_well(borders)
    wait_until_south_goes_by_edge(borders)
    wait_for(lambda: "240.112.0.3" in borders.hosts["north"].sh("ip route show 203.0.113.0/24"), "north too")
    before = by_backup()
    for upstream in "first", "second":
        assert borders.send(upstream, NEAR_NORTH[0], CUSTOMER[0], count=200) == {"customer": 200}
    assert by_backup() < before + 40
    for name in "north", "south":
        for process in borders.speakers[name].processes:
            process.send_signal(signal.SIGSTOP)
    try:
        borders.routers["edge"].kill()
        reaches_customer()
        wait_until_south_goes_by_edge(borders)
    finally:
        for name in "north", "south":
            for process in borders.speakers[name].processes:
                process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("borders", [BIRD], ids=["bird"], indirect=True)
def test_bird_hears_of_a_cut_though_it_misses_the_notice(borders):
    """As while it writes a full table. Its next scan of the main table is a minute after its start."""
    south, (bird,) = borders.hosts["south"], borders.speakers["south"].processes
    wait_until_south_goes_by_edge(borders)
    bird.send_signal(signal.SIGSTOP)
    try:
        south.sh("seq -f 'route add blackhole fd99::%g table 9' 9999 | ip -batch -")
        borders.hosts["edge"].sh("ip link set ec down; ip link set es down")
        wait_for(lambda: "10.255.0.3" not in dict(borders.installed("south")), "edge's route to go")
    finally:
        bird.send_signal(signal.SIGCONT)
    wait_for(lambda: "cust1" in south.sh("ip route show 203.0.113.0/24"), "BIRD to turn", timeout=15)


def test_bgps_routes_return_after_linux_deletes_them_with_the_devices(borders):
    wait_until_south_goes_by_edge(borders)
    readdress = "ip address del 10.255.0.2/32 dev pl0; ip address add 10.255.0.2/32 dev pl0"
    for change in [readdress, "ip link set pl0 down; ip link set pl0 up"] * 4:
        borders.hosts["south"].sh(change)
        time.sleep(0.4)
        wait_until_south_goes_by_edge(borders)
    wait_until_all_is_well(borders)


@pytest.mark.parametrize("borders", [FRR], ids=["frr"], indirect=True)
@pytest.mark.parametrize("seconds", [2, 11])
def test_frrs_routes_return_though_it_stood_still_while_the_device_bounced(borders, seconds):
    wait_until_south_goes_by_edge(borders)
    (zebra,) = (each for each in borders.hosts["south"].processes if "frr/zebra" in each.args[-1])
    zebra.send_signal(signal.SIGSTOP)
    borders.hosts["south"].sh("ip link set pl0 down; ip link set pl0 up")
    time.sleep(seconds)
    zebra.send_signal(signal.SIGCONT)
    wait_until_south_goes_by_edge(borders)
    if seconds > 10:
        wait_for(lambda: " metric 10 " in borders.hosts["south"].sh("ip route show 10.255.0.3"), "the cost")


def test_bgp_resolves_a_next_hop_that_lies_in_a_network(borders):
    borders.edit("north", "10.255.0.1/32", "10.255.0.0/31")
    borders.edit("north", "fd00:255::1/128", "fd00:255::/127")
    borders.routers["north"].run("reload")
    wait_for(lambda: {"10.255.0.0/31", "fd00:255::/127", "10.255.0.2", "fd00:255::2"}
             == dict(borders.installed("edge")).keys(), "the networks alone")
    wait_until_all_is_well(borders)


@pytest.mark.parametrize("borders", [FRR], ids=["frr"], indirect=True)
def test_frrs_aggregates_hide_no_customer(borders):
    """FRR 8.4 may make no IPv6 aggregate that it has already heard from a peer, so they differ."""
    wait_until_all_is_well(borders)
    for name, more in ("north", 0), ("edge", 1):
        lines = ["configure", "router bgp 64500", "address-family ipv4",
                 f"aggregate-address 203.0.112.0/{22 + more}", "exit", "address-family ipv6",
                 f"aggregate-address 2001:db8::/{32 + more}"]
        borders.speakers[name].vtysh(*(word for line in lines for word in ("-c", line)))
        wait_for(lambda: borders.hosts[name].sh("ip route; ip -6 route").count("blackhole") == 2,
                 "the aggregates")
    wait_until_all_is_well(borders)


@pytest.mark.parametrize("borders", [FRR], ids=["frr"], indirect=True)
def test_frr_does_not_take_a_costed_out_border_for_the_nearest(borders):
    """It reads a metric's highest byte as a distance."""
    wait_until_all_is_well(borders)
    for name in "south", "core":
        borders.routers[name].run("cost", "--neighbor", "north", 16_777_214)
    wait_for(lambda: dict(borders.installed("edge"))["10.255.0.1"] > 16_000_000, "the metric")
    assert dict(borders.installed("edge"))["10.255.0.1"] < 1 << 24
    wait_for(lambda: "240.112.0.2" in borders.hosts["edge"].sh("ip route get 100.64.0.1 from 10.255.0.3"),
             "the default route by south")


@pytest.mark.parametrize("borders", [BIRD], ids=["bird"], indirect=True)
def test_the_default_source_check_admits_a_customer_at_its_backup_circuit(borders):
    """Edge has no default route of its own, which would admit everything."""
    folder = borders.speakers["south"].folder
    borders.hosts["south"].sh(f"cd {folder}; sed -i 's/pref = 200/pref = 300/' bird.conf")
    wait_until_all_is_well(borders)
    borders.hosts["south"].sh(f"cd {folder}; birdc -s bird.ctl configure")
    wait_for(lambda: "pl0" in borders.hosts["edge"].sh("ip route show 203.0.113.0/24"),
             "edge to prefer south")
    wait_until_all_is_well(borders)
    borders.edit("edge", 'source_check = "off"', "")
    borders.routers["edge"].run("reload")
    assert borders.send("customer", CUSTOMER[0], NEAR_NORTH[0]) == {"first": 40}


@on_calm_host
def test_bgp_turns_away_from_a_border_that_is_stopped_for_good_while_it_still_forwards(borders):
    def has_turned():
        return ("cust1" in borders.hosts["south"].sh("ip route show 203.0.113.0/24")
                and "edge" not in borders.hosts["customer"].sh("ip route show protocol bird"))

    edge = borders.routers["edge"]
    wait_until_all_is_well(borders)
    wait_until_south_goes_by_edge(borders)
    edge.process.send_signal(signal.SIGINT)
    edge.wait_for_exit()
    wait_for(lambda: not borders.installed("edge") and "10.255.0.3" not in dict(borders.installed("south")),
             "the routes to go sooner than for a restart", timeout=1)
    wait_for(has_turned, "BGP to turn to the backup circuit")
    wait_until_all_is_well(borders)
    borders.start("edge")
    wait_until_south_goes_by_edge(borders)
    wait_until_all_is_well(borders)


def restart(borders, name, end, seconds=0.3):
    getattr(borders.routers[name], end)()
    time.sleep(seconds)
    borders.start(name)


def stall(borders, name, seconds=1.2):
    borders.routers[name].pause()
    time.sleep(seconds)
    borders.routers[name].process.send_signal(signal.SIGCONT)


@on_calm_host
@pytest.mark.parametrize("kind", [BIRD, FRR], ids=["bird", "frr"])
def test_no_route_changes_when_a_router_restarts_or_stalls(network, kind):
    """With a full table, BGP would take seconds to remove its routes and write them again."""
    borders = with_bgp(Borders(network, timers=""), kind)
    wait_until_all_is_well(borders)
    wait_until_south_goes_by_edge(borders)
    wait_for_metrics(borders, 20, 10)
    wait_for_exits(borders, "north", "south")
    watches = [borders.watch_routes(name) for name in SPEAKERS]
    wait_for(lambda: time.sleep(3) or not any([changes() for changes in watches]), "BGP to settle")
    for name in "edge", "north", "south":
        for fault in (restart, "stop"), (restart, "kill"), (stall,):
            fault[0](borders, name, *fault[1:])
            network.converge()
            wait_until_all_is_well(borders)
            assert [changes() for changes in watches] == [[], [], []], (name, fault)
    time.sleep(3)
    assert [changes() for changes in watches] == [[], [], []]
