"""A circuit stays captured, whatever it is called and however many others there are."""
import json
import time

import pytest

from routers import wait_for
from test_capture import Site, wait_for_ping
from wired_hosts import Host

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


def test_the_rules_of_an_earlier_id_give_way(network):
    site = Site(network)
    host = site.hosts[0]
    site.a.kill()
    host.sh("ip rule flush protocol 112")
    for lookup in "main suppress_prefixlength 0", 100009:
        host.sh(f"ip rule add priority 32765 protocol 112 iif cust1 lookup {lookup}")
    site.a.start(wrapper=host.wrapper)
    site.wait_for_customers()
    assert "100009" not in site.rules()


def test_old_rules_go_last_first_so_that_none_is_left_to_decide_out_of_turn(network):
    site = Site(network)
    host, log = site.hosts[0], network.folder / "rules.log"
    before = host.sh("ip -4 rule show iif cust1").splitlines()
    host.serve("sh", "-c", f"echo; exec ip -4 monitor rule > {log}")
    wait_for(lambda: host.sh("ip rule add priority 9 lookup 9; ip rule del priority 9") or
             log.exists() and log.read_text(), "the monitor")
    host.sh("ip rule add priority 32765 fwmark 9 lookup 9")

    def removed():
        return [line.split()[1:] for line in log.read_text().split("\n")[:-1]
                if line.startswith("Deleted") and "cust1" in line]
    wait_for(lambda: len(removed()) >= len(before), "the old rules to go")
    assert removed() == [line.split() for line in reversed(before)]


def test_the_hosts_own_packets_reach_its_own_exit_and_no_others_pass_for_them(network):
    site = Site(network)
    host, upstream = site.hosts[0], Host(network)
    host.sh("sysctl -qw net.ipv4.conf.all.rp_filter=2")
    host.wire(upstream, "up1", "198.51.100.0/31", "198.51.100.1/31")
    upstream.sh("ip address add 203.0.113.1/32 dev lo; ip route add default via 198.51.100.0;"
                "sysctl -qw net.ipv4.conf.all.arp_announce=2")
    site.a.stop()
    host.sh("ip route add default via 198.51.100.1 table 103; ip route del default;"
            "ip link del pl0 || true; ip tuntap add pl0 mode tap; ip link set pl0 up;"
            "ip address add 10.1.0.1/32 dev pl0;"
            "ip route add 203.0.113.0/24 via 240.112.0.9 dev pl0 onlink")
    site.a.file.write_text("kernel = { install_table = 254, advertise_table = 103 }\n" +
                           site.a.file.read_text().replace("[access]", '[access]\nsource_check = "off"'))
    site.a.start(wrapper=host.wrapper)
    wait_for(lambda: "pl0" in host.sh("ip route get 203.0.113.1 from 10.1.0.1 2>&1 || true"), "the rules")
    wait_for_ping(host, "10.1.0.1", "203.0.113.1")

    host.sh("ip address add 10.2.7.2/32 dev lo")
    before = site.a.counter("drops", "foreign_source")
    wait_for(lambda: site.customers[1].sh("ping -c1 -W0.1 10.1.0.1 || true")
             and site.a.counter("drops", "foreign_source") > before, "a packet from the host's address")

    def passes():
        dropped = site.a.counter("drops", "foreign_source")
        site.customers[1].sh("ping -c1 -W0.3 10.1.0.1 || true")
        return site.a.counter("drops", "foreign_source") == dropped
    host.sh("sysctl -qw net.ipv4.conf.all.accept_local=1")
    wait_for(passes, "the operator's own setting to be heeded")
