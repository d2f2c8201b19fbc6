"""What customers are owed at the edge and do not get. Each is in the README's known issues."""
import pytest

from customers import Customer, ip_packet
from wired_hosts import Host, endpoint, wait_for_port


def known_issue(reason):
    """Only pytest.fail() counts, so a set-up that goes wrong is still an error."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@known_issue("it looks the same as a multihomed customer's packet that arrives from an upstream")
def test_a_router_with_a_default_route_refuses_a_forged_source(network):
    a, border = network.build("ab")
    border.config["prefixes"].append("0.0.0.0/0")
    network.start()
    victim, forger = Customer(a), Customer(border)
    forger.send(victim.address, b"forged", source="10.1.0.5")
    forger.send(victim.address, b"last")
    victim.wait_for(b"last")
    if border.counter("drops", "foreign_source") == 0:
        pytest.fail("the forged packet was admitted")


@known_issue("only the router that delivered a packet knows it")
def test_a_packet_that_one_router_delivered_is_not_delivered_by_another(network):
    a, near, border = network.build("ab bc")
    near.config["prefixes"].append("10.9.0.0/16")
    border.config["prefixes"] += ["10.9.0.0/16", "0.0.0.0/0"]
    network.start()
    sender, first, second = Customer(a), Customer(near), Customer(border)
    sender.send("10.9.0.1", b"once")
    first.wait_for(b"once")
    second.send_raw(ip_packet(sender.address, "10.9.0.1", b"once", ttl=62))
    second.send("10.9.0.1", b"last")
    second.wait_for(b"last")
    if b"once" in second.received:
        pytest.fail("it was delivered twice")


@pytest.mark.root
@known_issue("a router knows only its own and its neighbours' link addresses")
def test_a_link_does_not_come_up_through_the_devices_of_other_routers(network):
    """a - p - c - d - q - b, and a link a - b whose only way is into c's device and out of d's."""
    hosts = [Host(network) for _ in "apcdqb"]
    routers = [network.add(name, listen="0.0.0.0:7000", access={"tun": "pl0"}) for name in "apcdqb"]
    for n in range(5):
        addresses = [f"192.0.2.{2 * n + end}" for end in (0, 1)]
        hosts[n].wire(hosts[n + 1], f"core{n}", *(f"{own}/31" for own in addresses))
        for port, far in zip(network.link(routers[n], routers[n + 1]), reversed(addresses)):
            port["neighbor"] = endpoint(far)
    for end, stranger, own, far in (0, 2, "10.3.9", "10.4.9"), (5, 3, "10.4.9", "10.3.9"):
        hosts[end].wire(hosts[stranger], "far", f"{own}.1/31", f"{own}.0/31")
        hosts[end].sh(f"ip route add {far}.1 via {own}.0")
    for port, far in zip(network.link(routers[0], routers[5], cost=1000), ("10.4.9.1", "10.3.9.1")):
        port["neighbor"] = endpoint(far)
    for host, router in zip(hosts, routers):
        host.start(router)
    with pytest.raises(AssertionError, match="gave up waiting"):
        wait_for_port(routers[0], 2, "up")
