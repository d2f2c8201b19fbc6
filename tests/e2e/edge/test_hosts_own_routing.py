"""A router leaves its host's own routing alone, and says when a circuit captures nothing."""
import pytest

from borders import CUSTOMER, NEAR_NORTH
from routers import wait_for
from test_bgp_tables import CUSTOMERS, INTERNET, borders, leaves_by, route
from test_capture import site, wait_for_ping
from test_capture_upkeep import capture
from wired_hosts import Host

pytestmark = pytest.mark.root
__all__ = ["borders", "site"]

# As ifupdown2 does for a host's first VRF.
MOVE_LOCAL = "for v in -4 -6; do ip $v rule add priority 32765 lookup local; ip $v rule del priority 0; done"


def test_circuits_reach_the_host_after_its_local_rule_has_moved(site):
    site.hosts[0].sh(MOVE_LOCAL + "; ip neighbour flush all")
    for ends in ("10.1.7.2", "10.1.7.1"), ("fd00:1:7::2", "fd00:1:7::1"):
        wait_for_ping(site.customers[0], *ends)
    site.wait_for_customers()


def test_a_border_goes_on_after_its_local_rule_has_moved(borders):
    route(borders, "edge", INTERNET, "north")
    borders.hosts["edge"].sh(MOVE_LOCAL + "; ip neighbour flush dev cust1")
    for ends in ("172.17.3.2", "172.17.3.1"), ("fd00:17:3::2", "fd00:17:3::1"):
        wait_for_ping(borders.hosts["customer"], *ends)
    leaves_by(borders, "first")


def test_rules_with_no_priority_keep_their_usual_order_on_a_border(borders):
    route(borders, "edge", INTERNET, "north")
    for prefix in INTERNET:
        version = "-6" if ":" in prefix else "-4"
        borders.hosts["edge"].sh(f"ip {version} rule add to {prefix} prohibit;"
                                 f"ip {version} rule add iif cust1 to {prefix} lookup main")
    leaves_by(borders, "first")


def test_a_circuit_that_a_reload_adds_to_a_border_is_captured_and_one_that_it_drops_is_not(borders):
    def way():
        return borders.hosts["edge"].sh("ip route get 198.51.100.1 from 172.17.3.2 iif cust1 2>&1 || true")

    route(borders, "edge", INTERNET, "north")
    for old, new in ("cust1", "cust9"), ("cust9", "cust1"):
        borders.edit("edge", old, new)
        borders.routers["edge"].run("reload")
        wait_for(lambda: ("pl0" in way()) == (new == "cust1"), "the rules")
    leaves_by(borders, "first")


def test_an_address_in_a_vrf_shuts_out_no_customer(site):
    """Its route is moved as a VRF would, since not every kernel has those."""
    site.hosts[0].sh("ip address add 10.2.7.2/32 dev office; ip route del local 10.2.7.2 table local;"
                     "ip route add local 10.2.7.2 dev office table 10; ip address add 10.2.7.3/32 dev lo")
    site.customers[1].sh("ip address add 10.2.7.3/32 dev lo")
    wait_for(lambda: site.customers[1].sh("ping -c1 -W0.1 -I 10.2.7.3 10.1.7.2 || true")
             and site.a.counter("drops", "foreign_source"), "the router to know the host's addresses")
    site.wait_for_customers()


def make_or_skip(host, device):
    if "refused" in host.sh(f"ip link add {device} || echo refused"):
        pytest.skip("this kernel has no such device; run tests/system/debian-kernel")


def test_a_borders_vrf_keeps_its_own_addresses_and_routes(borders, network):
    edge, station = borders.hosts["edge"], Host(network)
    make_or_skip(edge, "mgmt up type vrf table 10")
    edge.wire(station, "office")
    edge.sh(f"{MOVE_LOCAL}; ip link set office master mgmt; ip address add {NEAR_NORTH[0]}/24 dev office;"
            "ip route add unreachable default table 10 metric 4278198272")
    station.sh("ip address add 198.51.100.2/24 dev office")
    route(borders, "edge", INTERNET, "north")
    route(borders, "edge", CUSTOMERS, "customer")
    route(borders, "north", CUSTOMERS, "edge")
    leaves_by(borders, "first")
    borders.wait_for_delivery("first", NEAR_NORTH, CUSTOMER, "customer")
    wait_for_ping(station, "198.51.100.2", NEAR_NORTH[0])


def test_a_bond_is_captured_by_its_own_name(site):
    host = site.hosts[0]
    make_or_skip(host, "bond0 type bond mode active-backup")
    host.sh("ip address flush dev cust1; ip link set cust1 down; ip link set cust1 master bond0;"
            "ip link set bond0 up; ip address add 10.1.7.1/24 dev bond0;"
            "ip address add fd00:1:7::1/64 dev bond0; ip address add fe80::1/64 dev bond0")
    site.a.wait_for_log("the circuit cust1 is in a bridge, bond or VRF")
    capture(site.a, ["bond0"])
    site.wait_for_customers()


@pytest.mark.parametrize("source, destination", [("198.51.100.9", "172.21.0.2"), ("3fff:5::9", "3fff:21::2")])
def test_the_hosts_errors_about_other_traffic_reach_their_sender(site, network, source, destination):
    host, station, console = site.hosts[0], Host(network), Host(network)
    host.sh("sysctl -qw net.ipv4.conf.all.rp_filter=0")
    for far, name, net in (station, "mgmt", 20), (console, "console", 21):
        host.wire(far, name, f"172.{net}.0.1/30", f"172.{net}.0.2/30")
        host.sh(f"ip address add 3fff:{net}::1/64 dev {name}; ip address add fe80::1/64 dev {name}")
        far.sh(f"ip address add 3fff:{net}::2/64 dev {name}; ip address add fe80::2/64 dev {name};"
               f"ip route add default via 172.{net}.0.1; ip route add default via 3fff:{net}::1")
    host.sh("ip link set console mtu 1400; ip route replace default via 172.20.0.2;"
            "ip -6 route del default; ip route add default via 3fff:20::2")
    station.sh(f"ip address add {source} dev lo")
    wait_for(lambda: "mtu 1400" in station.sh(f"ping -c1 -W0.3 -Mdo -s1420 -I {source} {destination} 2>&1 |"
                                              f"true; ip route get {destination} from {source}"), "the error")


@pytest.mark.parametrize("name", ["br*", "br+", "br1:0"])
def test_a_circuit_that_no_rule_can_match_is_refused(network, name):
    router = network.add("a", access={"tun": "pl0"}, capture={"circuits": [name]})
    router.write()
    assert "must name one interface" in network.plantain("config", "check", router.file, check=False).stderr


def test_the_log_names_a_circuit_that_is_missing_or_is_a_bridges_port(site):
    capture(site.a, ["cust1", "cust2"])
    site.a.wait_for_log("the circuit cust2 does not exist")
    site.hosts[0].sh("ip link add br1 up type bridge; ip link set cust1 master br1")
    site.a.wait_for_log("the circuit cust1 is in a bridge")
