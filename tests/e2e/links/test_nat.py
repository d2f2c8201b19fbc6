"""The two routers of docs/guide/nat.md, with a Linux NAT between them that draws its ports at random."""
import re
import tomllib

import pytest

from routers import PORT, wait_for
from test_dissector import Capture
from wired_hosts import Host, wait_for_port


@pytest.mark.root
@pytest.mark.sanitized
def test_a_link_through_a_nat_outlasts_a_change_of_its_address(network, repository):
    page = (repository / "docs/guide/nat.md").read_text()
    roaming, fixed = map(tomllib.loads, re.findall(r"```toml\n(.*?)```", page, re.S))
    hub = network.add("hub", workers=3, access={"tun": "pl0"}, **fixed)
    branch = network.add("branch", workers=2, access={"tun": "pl0"}, **roaming)
    outside, nat, inside = (Host(network) for _ in range(3))
    nat.wire(outside, "wan", "192.0.2.7/24", "192.0.2.1/24")
    nat.wire(inside, "lan", "192.168.0.1/24", "192.168.0.2/24")
    nat.sh("nft 'add table ip nat; add chain ip nat out { type nat hook postrouting priority 100; }; "
           "add rule ip nat out oifname wan masquerade fully-random'")
    inside.sh("ip route add default via 192.168.0.1")
    outside.start(hub)
    inside.start(branch)
    inside.echo("10.2.0.1")

    for address in "192.0.2.7", "192.0.2.8":
        if address != "192.0.2.7":
            nat.sh(f"ip address flush dev wan; ip address add {address}/24 dev wan")
        wait_for(lambda: hub.port(1)["address"].startswith(address + ":"), "the hub to find the branch")
        hub.wait_for_log(f"port 1: the neighbor is now at {address}:")
        for router in hub, branch:
            wait_for_port(router, 1, "up")
            wait_for(lambda: router.ask("status")["reachable_routers"] == 2, "a route")
            wait_for(lambda: router.ask("status")["idle"], "the routers to settle")
        assert outside.answers_from("10.2.0.1", 100) == 100

    assert hub.port(1)["counters"]["moves"] >= 3
    for router in hub, branch:
        assert router.port(1)["counters"]["times_down"] == 0
        assert router.counter("data_rejected", "wrong_worker") == 0


@pytest.mark.root
def test_lanes_that_share_a_port_differ_in_what_keeps_linux_from_joining_them(network, repository):
    hub, branch = network.build("ab")
    hub.config["workers"] = 3
    hub.config["port"][0].update(neighbor="any", neighbor_id=branch.number)
    capture = Capture(network, repository / "wireshark/plantain.lua")
    network.start()
    from_data_port = f"ip.src == {hub.host} && udp.srcport == {PORT + 2}"
    wait_for(lambda: len(set(capture.values(from_data_port, "ip.ttl"))) == 3, "a TTL for each worker")
