"""A router on [::] with IPv4 links, however its file spells their addresses."""
import json

import pytest

from wired_hosts import Host, endpoint, wait_for_port

pytestmark = pytest.mark.root

MARKS = {"control": "ip dscp cs6", "voice": "ip dscp ef", "capable": "ip ecn ect0"}


@pytest.mark.parametrize("spelling", ["::ffff:{}", "{}"])
@pytest.mark.parametrize("has_local_address", [True, False])
def test_an_ipv4_link_beside_an_ipv6_one_keeps_its_marks(network, spelling, has_local_address):
    hosts = [Host(network), Host(network)]
    routers = [network.add(name, listen="[::]:7000", access={"tun": "pl0"}) for name in "ab"]
    for wire, addresses, form, cost in (("four", ("192.0.2.0/31", "192.0.2.1/31"), spelling, 1),
                                        ("six", ("2001:db8::a/127", "2001:db8::b/127"), "{}", 100)):
        hosts[0].wire(hosts[1], wire, *addresses)
        own = [form.format(address.split("/")[0]) for address in addresses]
        for n, port in enumerate(network.link(*routers, cost=cost)):
            port.update(neighbor=endpoint(own[1 - n]), interface=wire)
            port.update({"local_address": own[n]} if has_local_address else {})
    rules = "".join(f"add counter ip t {name}; add rule ip t c iifname four {match} counter name {name};"
                    for name, match in MARKS.items())
    hosts[1].run("nft", "add table ip t; add chain ip t c { type filter hook prerouting priority 0; };"
                 f"{rules} add rule ip t c iifname four ip ecn ect0 ip ecn set ce")
    hosts[1].run("nft", "add chain ip t d { type filter hook input priority 0; }; add counter ip t marked;"
                 "add rule ip t d iifname pl0 ip ecn ce counter name marked")
    for host, router in zip(hosts, routers):
        router.config["mode"] = "legacy"  # So that all goes by the cheaper link.
        host.start(router)
    for router in routers:
        for number in (1, 2):
            wait_for_port(router, number, "up")
    hosts[0].sh("ping -c1 -w10 10.2.0.1; ping -c5 -i0.05 -Q 0xba 10.2.0.1")
    counters = json.loads(hosts[1].run("nft", "--json", "list counters"))["nftables"][1:]
    assert [each["counter"]["name"] for each in counters if each["counter"]["packets"] == 0] == []
    assert routers[0].port(1)["address"] == "192.0.2.1:7000"
