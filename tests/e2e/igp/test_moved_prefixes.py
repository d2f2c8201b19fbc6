"""A box draws a prefix's packets only while its own kernel would not send them back."""
import pytest

from routers import wait_for
from test_stock_routers import FIRST, SECOND, stock, traffic
from test_stock_upgrades import make_network, patient, start, upgrade, way_of_customers

pytestmark = pytest.mark.root
__all__ = ["make_network", "start"]

LINE = [(4, 1, 10), (1, 3, 10), (3, 2, 10)]
PREFIX = f"{stock.customer_address(stock.CARRIED, SECOND, 0)}/28"


def listing(*prefixes):
    return lambda text: patient(text).replace('["172', "[" + "".join(f'"{p}", ' for p in prefixes) + '"172')


def carried(network):
    return {line.split()[0] for line in network.run_in(FIRST, "ip route show table 0 dev pl0 proto 112")
            .splitlines()}


def redistribute(network, router, *prefixes):
    network.run_in(router, "ip -batch -", "".join(f"route add {p} dev cust1 metric 100\n" for p in prefixes))
    network.frrs[router].configure("router ospf", "redistribute kernel")
    wait_for(lambda: all(network.run_in(SECOND, f"ip route show {p} proto ospf") for p in prefixes[-1:]),
             "the IGP to spread them", 60)


def test_a_withdrawn_prefix_is_left_to_a_covering_one_that_is_another_boxs(start):
    def owners_packets():
        return network.show(SECOND, "counters")["data"]["delivered"]

    network = start(LINE)
    redistribute(network, 3, "172.16.0.0/12")
    upgrade(network, 3, listing("172.16.0.0/12"))
    network.run_in(SECOND, "ip link set cust1 down")
    wait_for(lambda: PREFIX not in (routes := carried(network)) and "172.16.0.0/12" in routes,
             "the prefix to give way to the covering one")
    before = owners_packets()
    traffic.play([traffic.Stream(network, stock.CARRIED, FIRST, SECOND)], 100, 0.5)
    assert owners_packets() == before


def test_a_prefix_that_was_withdrawn_before_the_routers_started_is_left_to_its_covering_route(make_network):
    network = make_network(LINE)
    network.await_igp()
    redistribute(network, 3, "172.16.0.0/12")
    network.run_in(SECOND, "ip link set cust1 down")
    wait_for(lambda: network.run_in(FIRST, f"ip route show match {PREFIX}").split()[:1] == ["172.16.0.0/12"]
             and not network.run_in(FIRST, f"ip route show {PREFIX}"), "the IGP to withdraw it")
    upgrade(network, FIRST, patient)
    upgrade(network, SECOND, listing("192.0.2.0/24"))
    wait_for(lambda: carried(network) == {"192.0.2.0/24"}, "the box's other prefix alone")
    assert PREFIX in network.plantain(SECOND, "show", "igp").stdout
    network.run_in(SECOND, "ip link set cust1 up")
    wait_for(lambda: way_of_customers(network) == "pl0", "its return")


def test_a_prefix_that_has_moved_among_many_external_routes_is_not_carried_to_its_old_box(start):
    network = start(LINE)
    redistribute(network, 3, PREFIX, *(f"30.{n >> 8}.{n & 255}.0/24" for n in range(5100)))
    network.run_in(SECOND, "ip link set cust1 down")
    wait_for(lambda: way_of_customers(network) == "e0", "the IGP's route", 60)


def test_a_prefix_whose_circuit_has_lost_its_carrier_is_left_to_the_igp(start):
    network = start(LINE)
    with network.customers[SECOND].entered():
        stock.command("ip link set cust1 down")
    wait_for(lambda: not carried(network), "no route")


def test_what_only_a_box_can_deliver_is_carried_though_its_default_route_leads_back(make_network):
    """The first is an aggregate, the second the box's own address, the third a stock router's behind it, and
    the fourth has a route in another table."""
    served = ["20.0.0.0/8", "21.0.0.1/32", f"{stock.customer_address(stock.CARRIED, 3, 0)}/28", "22.0.0.0/8"]
    network = make_network([(1, 3, 10), (3, 2, 10), (2, 4, 10)])
    network.await_igp()
    network.run_in(SECOND, "ip -batch -", f"""route add default via {stock.link_address(1, 0)}
        route add 20.1.2.0/24 dev cust1
        address add 21.0.0.1/32 dev cust1
        route add 22.0.0.0/7 dev cust1 table 5
        rule add priority 100 iif pl0 lookup 5
        """)
    upgrade(network, FIRST, patient)
    upgrade(network, SECOND, listing("24.0.0.0/8", *served))
    wait_for(lambda: carried(network) == {PREFIX, *served} - {"21.0.0.1/32"} | {"21.0.0.1"}, "those alone")
    network.run_in(SECOND, "ip route del 20.1.2.0/24")
    wait_for(lambda: "20.0.0.0/8" not in carried(network), "the empty aggregate to go")
    network.run_in(SECOND, "ip route add 20.9.0.0/24 dev cust1")
    wait_for(lambda: "20.0.0.0/8" in carried(network), "its return")
    assert len(carried(network)) == 5
