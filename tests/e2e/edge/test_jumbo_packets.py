"""Packets of up to 9,216 bytes, and the private line of docs/jumbo-packets.md."""
import json
import random
import re
import tomllib

import pytest

from bgp_speakers import Frr
from customers import Customer
from routers import wait_for
from wired_hosts import Host, endpoint

IPV6_AND_UDP = 48


def limit(router, other):
    return router.ask("routes", router=other.name)[0]["mtu_bytes"]


@pytest.mark.sanitized
def test_jumbos_cross_a_legacy_router_and_small_links_until_the_egress_takes_less(network):
    a, b, c = network.build("ab bc", legacy="b")
    b.config["port"][1]["mtu_bytes"] = 1280
    for edge in a, c:
        edge.config["access"]["mtu_bytes"] = 9216
    network.start()
    assert (limit(a, b), limit(a, c)) == (1500, 9216)
    sender, receiver = Customer(a), Customer(c)
    for size in 1501, 4200, 9000, 9216:
        payload = random.Random(size).randbytes(size - IPV6_AND_UDP)
        sender.send("fd00:3::1", payload, source="fd00:1::1")
        receiver.wait_for(payload)

    c.config["access"]["mtu_bytes"] = 4000
    c.reload()
    wait_for(lambda: limit(a, c) == 4000, "the new limit")
    sender.send("fd00:3::1", bytes(4001 - IPV6_AND_UDP), source="fd00:1::1")
    wait_for(lambda: sender.received, "an error")
    assert a.counter("drops", "too_big") == 1


@pytest.mark.parametrize("size", [1499, 9217])
def test_a_size_out_of_range_is_refused(network, size):
    router = network.add("a", access={"mtu_bytes": size})
    router.write()
    result = network.plantain("config", "check", router.file, check=False)
    assert result.returncode != 0 and "access.mtu_bytes" in result.stderr


def test_the_inventory_gives_the_size_and_changes_it(network):
    (network.folder / "two.json").write_text(json.dumps({"routers": [{"name": "a"}, {"name": "b"}],
                                                         "links": [{"a": "a", "b": "b"}]}))
    for size in 9000, 4000:
        (network.folder / "inventory.txt").write_text(f'[[router]]\nname = "a"\nmtu_bytes = {size}\n')
        network.plantain("config", "generate", "two.json", "--inventory", "inventory.txt", "-o", ".",
                         cwd=network.folder)
        assert tomllib.loads((network.folder / "a.toml").read_text())["access"]["mtu_bytes"] == size


@pytest.mark.root
def test_the_guides_private_line_spreads_over_two_paths(network, repository):
    """Two links of 100 Mbit/s and an MTU of 1,500 join its ends."""
    guide = (repository / "docs" / "jumbo-packets.md").read_text()
    swapped = re.sub(r"10\.([12])\.0\.1", lambda found: f"10.{3 - int(found[1])}.0.1", guide)
    hosts, customers = ([Host(network), Host(network)] for _ in range(2))
    routers = [network.add(name, listen=endpoint("0.0.0.0")) for name in "ab"]
    for wire in 0, 1:
        hosts[0].wire(hosts[1], f"wire{wire}", f"192.0.{wire}.0/31", f"192.0.{wire}.1/31")
        for end, port in enumerate(network.link(*routers)):
            port.update(neighbor=endpoint(f"192.0.{wire}.{1 - end}"), capacity_mbps=100)
    for end, text in enumerate((guide, swapped)):
        blocks = dict(re.findall(r"```(\w+)\n(.*?)```", text, re.S))
        hosts[end].wire(customers[end], "cust1", None, f"172.16.0.{end + 1}/24")
        routers[end].config.update(tomllib.loads(blocks["toml"]))
        routers[end].start(wrapper=hosts[end].wrapper)
        hosts[end].sh(blocks["sh"])
        Frr(network, hosts[end], blocks["frr"])
    network.converge()
    wait_for(lambda: "1 received" in customers[0].sh("ping -n -c1 -W0.2 172.16.0.2 || true"), "the service")

    for mtu in 1500, 9000:
        for customer in customers:
            customer.sh(f"ip link set cust1 mtu {mtu}")
        customers[0].sh(f"ping -n -c1 -W3 -Mdo -s {mtu - 28} 172.16.0.2")
        customers[1].serve("iperf3", "--server", "--forceflush", "--port", str(mtu))
        before = [hosts[0].bytes_sent(f"wire{wire}") for wire in (0, 1)]
        customers[0].sh(f"timeout 30 iperf3 --client 172.16.0.2 --port {mtu} --parallel 32 --bytes 50M")
        sent = [hosts[0].bytes_sent(f"wire{wire}") - before[wire] for wire in (0, 1)]
        assert min(sent) > sum(sent) / 4 > 5e6
    for host in hosts:
        assert json.loads(host.sh("nstat -jasz IpFragCreates"))["kernel"]["IpFragCreates"] == 0
