"""A router's ICMP errors get past its host's reverse path filters, and finding that out leaves no trace."""
import secrets
import subprocess
import time

import pytest

from routers import wait_for
from wired_hosts import Host

pytestmark = pytest.mark.root

FILTER = """nft 'add table inet t; add chain inet t c { type filter hook prerouting priority 0; };
            add rule inet t c iifname pl0 fib saddr . iif oif missing drop'"""
# An address that no router owns, and the one that errors come from by default.
VERSIONS = [("10.77.0.1", "10.1.0.0"), ("fd00:77::1", "fd00:1::")]


@pytest.fixture
def ends(network):
    """The customers' LAN begins where the router's prefixes do."""
    host, customer = Host(network), Host(network)
    host.wire(customer, "lan", "10.1.0.2/24", "10.1.0.3/24")
    host.sh("sysctl -qw net.ipv6.conf.all.forwarding=1; ip address add fd00:1::2/64 dev lan nodad")
    customer.sh("ip address add fd00:1::3/64 dev lan nodad;"
                "ip route add default via 10.1.0.2; ip route add default via fd00:1::2")
    host.start(network.add("a", access={"tun": "pl0"}))
    host.sh("ip route add fd00::/16 dev pl0")
    return host, customer


def wait_for_error(customer, destination, source):
    wait_for(lambda: f"From {source} " in customer.sh(f"ping -n -c1 -W0.3 {destination} || true"),
             f"an error from {source}", timeout=10)


@pytest.mark.parametrize("destination, source", VERSIONS)
def test_errors_pass_a_firewall_that_filters_by_reverse_path(ends, destination, source):
    host, customer = ends
    wait_for_error(customer, destination, source)
    host.sh(FILTER)
    wait_for_error(customer, destination, destination)
    host.sh(f"ip route add {source} dev pl0")
    if ":" in source:  # The host keeps a subnet's first address for itself while it forwards.
        host.sh(f"ip -6 route flush table local {source}")
    wait_for_error(customer, destination, source)


def test_errors_pass_a_legacy_filter_that_the_router_may_not_read(network, bin_dir):
    host, customer = Host(network), Host(network)
    host.wire(customer, "lan", "10.1.0.2/24", "10.1.0.3/24")
    customer.sh("ip route add default via 10.1.0.2")
    host.sh("sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0;"
            "ip tuntap add pl0 mode tun; ip link set pl0 up; ip route add 10.0.0.0/8 dev pl0;"
            "iptables-legacy -w -t raw -A PREROUTING -i pl0 -m rpfilter --invert -j DROP")
    config = f"""id = 1\nlisten = "127.0.0.1:7000"\nprefixes = ["10.1.0.0/16"]\naccess.tun = "pl0"
                 key = [{{ id = 1, secret = "{secrets.token_hex(32)}" }}]"""
    host.serve("unshare", "--mount", "sh", "-ec", f"""
        mount -t tmpfs none /dev/net; mknod -m 666 /dev/net/tun c 10 200
        mount -t tmpfs none /run; cd /run; umask 022; install {bin_dir}/plantaind .; echo '{config}' > a.toml
        echo; exec setpriv --reuid=nobody --regid=nogroup --clear-groups --inh-caps=+net_admin \\
            --ambient-caps=+net_admin ./plantaind a.toml""")
    wait_for_error(customer, "10.77.0.1", "10.77.0.1")


def test_an_idle_router_makes_no_martians(ends):
    def martians(source="10.1.0.0"):
        log = subprocess.run(["dmesg"], capture_output=True, text=True, errors="replace")
        if log.returncode != 0:
            pytest.skip("needs to read the kernel's log")
        return {line for line in log.stdout.splitlines() if "martian source" in line and source in line}

    host, customer = ends
    host.sh("sysctl -qw net.ipv4.conf.all.rp_filter=1")
    wait_for_error(customer, "10.77.0.1", "10.77.0.1")
    before = martians()
    host.sh("sysctl -qw net.ipv4.conf.all.log_martians=1")
    time.sleep(2)
    assert martians() <= before

    def logs_a_real_one():
        customer.sh("ping -n -c1 -W0.1 -I 10.66.0.1 10.1.0.2 || true")
        return martians("10.66.0.1") - earlier

    earlier = martians("10.66.0.1")
    customer.sh("ip address add 10.66.0.1/32 dev lo")
    wait_for(logs_a_real_one, "the kernel to log a martian")
