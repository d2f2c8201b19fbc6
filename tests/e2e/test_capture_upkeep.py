"""A circuit stays captured, whatever it is called and however many others there are."""
import json
import time

import pytest

from routers import wait_for
from test_capture import Site

pytestmark = pytest.mark.root


def capture(router, circuits):
    router.file.write_text(router.file.read_text().replace('"cust1"', json.dumps(circuits)[1:-1]))
    assert circuits[0] in router.file.read_text()
    router.run("reload")


def is_captured(host, circuit):
    return "pl0" in host.sh(f"ip route get 10.2.7.2 from 10.1.8.2 iif {circuit} 2>&1 || true")


def plug_in(host, circuit):
    host.sh(f"ip link add {circuit} up type veth peer name outside; ip link set outside up;"
            f"ip address add 10.1.8.1/24 dev {circuit}; ip link property add dev {circuit} altname enp3s0")


def test_a_circuit_that_goes_by_its_alternative_name_is_captured_in_each_life(network):
    site = Site(network)
    capture(site.a, ["enp3s0"])
    for circuit in "cust2", "cust2", "cust3":
        plug_in(site.hosts[0], circuit)
        wait_for(lambda: is_captured(site.hosts[0], circuit), f"the capture of {circuit}")
        site.hosts[0].sh(f"ip link del {circuit}")


def test_removed_rules_return_soon_beside_thousands_of_circuits(network):
    site = Site(network)
    host = site.hosts[0]
    plug_in(host, "wan")
    capture(site.a, [f"eth1.{number}" for number in range(2000)] + ["wan"])
    wait_for(lambda: host.sh("ip -6 rule show iif wan"), "the last rules", timeout=120)
    host.sh("ip rule del iif wan lookup 100001")
    wait_for(lambda: time.sleep(0.1) or is_captured(host, "wan"), "the rule to return", timeout=5)
