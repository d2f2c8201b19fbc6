"""Links with addresses and interfaces of their own, and links' datagrams that stray into a TUN device."""
import json

import pytest

from routers import wait_for
from wired_hosts import Host, endpoint, wait_for_port

pytestmark = pytest.mark.root

TUN = {"tun": "pl0"}
AT_B = "10.2.0.1"


def link(network, a, b, address_a, address_b, **both):
    port_a, port_b = network.link(a, b)
    port_a.update(neighbor=endpoint(address_b), **both)
    port_b.update(neighbor=endpoint(address_a), **both)
    return port_a, port_b


# The two wires' addresses. Without any, the routers listen on 198.51.100.n.
WIRINGS = {"a /31 each": [("192.0.2.0/31", "192.0.2.1/31"), ("192.0.2.2/31", "192.0.2.3/31")],
           "a /127 each": [("2001:db8::a/127", "2001:db8::b/127"), ("2001:db8::c/127", "2001:db8::d/127")],
           "link-local": [("fe80::1/64", "fe80::2/64")] * 2,
           "one address a router": [(), ()]}


def wire_twice(hosts, wires):
    """Returns the inventory."""
    inventory = ""
    for n, (name, host) in enumerate(zip("ab", hosts), 1):
        inventory += f'[[router]]\nname = "{name}"\nprefixes = ["10.{n}.0.0/16"]\ntun = "pl0"\n'
        if not wires[0]:
            inventory += f'listen = "198.51.100.{n}:7000"\n'
            host.sh(f"ip address add 198.51.100.{n}/32 dev lo")
    for n, addresses in enumerate(wires):
        hosts[0].wire(hosts[1], f"wire{n}", *addresses)
        inventory += f'[[link]]\nname = ["a", "b", {n}]\ninterfaces = ["wire{n}", "wire{n}"]\n'
        if addresses:
            inventory += f"addresses = {json.dumps(addresses)}\n"
            continue
        # The kernel prefers wire0, and would prefer another source address too.
        for own, host in enumerate(hosts, 1):
            host.sh(f"ip address add 203.0.113.{2 * n + own}/32 dev wire{n};"
                    f"ip route add 198.51.100.{3 - own} dev wire{n} metric {n}")
    return inventory


@pytest.mark.parametrize("wiring", WIRINGS)
def test_generated_parallel_links_each_take_their_own_wire(network, plantain, wiring):
    hosts = Host(network), Host(network)
    topology, inventory = network.folder / "two.json", network.folder / "inventory.txt"
    inventory.write_text(wire_twice(hosts, WIRINGS[wiring]))
    topology.write_text(json.dumps({"routers": [{"name": "a"}, {"name": "b"}],
                                    "links": [{"a": "a", "b": "b"}] * 2}))
    assert not plantain("config", "generate", topology, "--inventory", inventory, "-o", network.folder).stderr
    a, b = network.adopt("a"), network.adopt("b")
    plantain("config", "check", a.file, b.file)
    for router, host in zip((a, b), hosts):
        router.file.write_text(router.file.read_text().replace("workers = 1", "workers = 2") +
                               "\n[timers]\nsuspect_ms = 2000\ndead_ms = 4000\n")
        host.start(router)
    network.converge()

    hosts[1].echo(AT_B)
    assert hosts[0].answers_from(AT_B, 400) == 400
    for router, host in zip((a, b), hosts):
        for n in range(2):
            assert host.bytes_sent(f"wire{n}") > router.port(n + 1)["counters"]["bytes_out"] > 100 * 1200

    hosts[0].sh("ip link delete wire0")
    wait_for_port(a, 1, "down")
    wait_for_port(b, 1, "down")
    assert hosts[0].answers_from(AT_B, 100) == 100
    assert a.port(2)["status"] == "up"


def test_a_local_address_is_the_source_of_control_and_data(network):
    hosts = Host(network), Host(network)
    hosts[0].wire(hosts[1], "wire", "192.0.2.1/24", "192.0.2.2/24")
    a, b = (network.add(name, listen="0.0.0.0:7000", access=TUN) for name in "ab")
    link(network, a, b, "192.0.2.11", "192.0.2.2")[0]["local_address"] = "192.0.2.11"
    hosts[0].sh("ip address add 192.0.2.11/24 dev wire")
    # Whatever comes from a's first address fails the reverse-path check.
    hosts[1].sh("ip route add blackhole 192.0.2.1; sysctl -qw net.ipv4.conf.wire.rp_filter=1")
    hosts[0].start(a)
    hosts[1].start(b)
    network.converge()
    hosts[1].echo(AT_B)
    assert hosts[0].answers_from(AT_B, 10) == 10


def test_a_missing_interface_is_named_and_taken_up_whenever_it_appears(network):
    hosts = Host(network), Host(network)
    a, b = (network.add(name, listen="[::]:7000", access=TUN) for name in "ab")
    link(network, a, b, "fe80::1", "fe80::2", interface="fibre0")
    hosts[0].start(a)
    hosts[1].start(b)
    hosts[1].echo(AT_B)
    for times in 1, 2:
        wait_for(lambda: a.log().count('port 1: there is no interface "fibre0"') == times, "the warning")
        assert "down (no_such_interface)" in a.run("show", "neighbors").stdout
        hosts[0].wire(hosts[1], "fibre0", "fe80::1/64", "fe80::2/64")
        network.converge()
        assert hosts[0].answers_from(AT_B, 10) == 10
        session_age = a.port(1)["since_s"]
        a.reload()
        assert a.port(1)["since_s"] > session_age
        hosts[0].sh("ip link delete fibre0")


@pytest.fixture
def triangle(network):
    """Router n listens on 10.n.255.1, inside its own prefix, with a host route to each neighbour."""
    hosts = [Host(network) for _ in range(3)]
    routers = [network.add(name, listen=f"10.{n}.255.1:7000", access=TUN,
                           timers={"suspect_ms": 500, "dead_ms": 1000}) for n, name in enumerate("abc", 1)]
    for n, host in enumerate(hosts, 1):
        host.sh(f"ip address add 10.{n}.255.1/32 dev lo")
    for x, y in (1, 2), (1, 3), (2, 3):
        hosts[x - 1].wire(hosts[y - 1], f"wire{x}{y}", f"192.0.2.{x}{y}/32", f"192.0.2.{y}{x}/32")
        for near, far in (x, y), (y, x):
            hosts[near - 1].sh(f"ip route add 10.{far}.255.1 dev wire{x}{y}")
        link(network, routers[x - 1], routers[y - 1], f"10.{x}.255.1", f"10.{y}.255.1")
    for host, router in zip(hosts, routers):
        host.start(router)
    network.converge()
    hosts[1].echo(AT_B)
    return hosts, routers


def admitted(routers):
    return sum(router.counter("data", "admitted") for router in routers)


def fall_back_on_c(hosts, c):
    """The hosts of a and b get a last resort through c's, which reaches both of them by the network."""
    for n, port in enumerate(c.config["port"], 1):
        port["interface"] = f"wire{n}3"
        hosts[n - 1].sh(f"ip route add 10.{3 - n}.255.1 via 10.3.255.1 dev wire{n}3 onlink metric 9")
    c.reload()
    for n in 1, 2:
        hosts[2].sh(f"ip route add 10.{n}.255.1 dev wire{n}3 metric 9; ip route replace 10.{n}.255.1 dev pl0")


@pytest.mark.parametrize("strays_at", ["a", "c"])
def test_a_dead_link_does_not_come_up_over_the_network(triangle, strays_at):
    hosts, routers = triangle
    a, b, c = routers
    if strays_at == "c":
        fall_back_on_c(hosts, c)
    hosts[0].sh("ip link delete wire12")
    wait_for_port(a, 1, "down")
    wait_for_port(b, 1, "down")
    wait_for(lambda: a.route_to(b) == ["a", "c"] and b.route_to(a) == ["b", "c"], "the way round")
    guard = routers["abc".index(strays_at)]
    refused = guard.counter("io", "underlay_refused")
    wait_for(lambda: guard.counter("io", "underlay_refused") > refused + 2, "more hellos to be refused")
    assert hosts[0].answers_from(AT_B, 200) == 200
    assert admitted(routers) == 400
    assert a.port(1)["status"] == "down"
    assert "refused a link's datagram from 10." in guard.log()


def test_a_customers_own_plantain_runs_over_the_network(network, triangle):
    hosts, routers = triangle
    x, y = (network.add(name, listen=f"10.{n}.0.1:7000", metrics="off", access={})
            for n, name in enumerate("xy", 1))
    link(network, x, y, "10.1.0.1", "10.2.0.1")
    hosts[0].start(x)
    hosts[1].start(y)
    for router in x, y:
        wait_for(lambda: router.ask("status")["reachable_routers"] == 2, "the inner link")
    x.run("ping", "y", "-c", 1, "-W", 5000)
    assert admitted(routers) > 0
    assert not any(router.counter("io", "underlay_refused") for router in routers)


def test_a_links_datagram_that_enters_far_away_is_not_delivered(network, triangle):
    hosts, (_, b, c) = triangle
    far, d = Host(network), network.add("d", listen="192.0.2.101:7000", access=TUN)
    far.wire(hosts[2], "wire34", "192.0.2.101/31", "192.0.2.100/31")
    far.sh("ip route add 10.3.255.1 dev wire34")
    link(network, c, d, "10.3.255.1", "192.0.2.101")
    c.reload()
    far.start(d)
    network.converge()
    far.run("bash", "-c", "echo hello > /dev/udp/10.2.255.1/7000")
    wait_for(lambda: b.counter("io", "underlay_refused") == 1, "b to refuse it")
    assert d.counter("data", "admitted") == 1 and not any(b.ask("counters")["rejected"][cause]
                                                          for cause in ("malformed", "wrong_version"))
