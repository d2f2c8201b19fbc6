"""A customer's fragments overfill a link, and the far host must go on joining everybody else's."""
import re
import sys

import pytest

from test_tun_device import two_hosts

pytestmark = pytest.mark.root

# About 25 Mbit/s, in datagrams that the host cuts in three.
FLOOD = """
import socket, sys, time
client = socket.socket(socket.AF_INET6 if ":" in sys.argv[1] else socket.AF_INET, socket.SOCK_DGRAM)
start, sent = time.monotonic(), 0
while (elapsed := time.monotonic() - start) < 6:
    while sent < 750 * elapsed:
        client.sendto(bytes(4000), (sys.argv[1], 9001))
        sent += 1
    time.sleep(0.001)
"""


@pytest.mark.parametrize("address, counts, whole", [("10.2.0.1", "sockstat", "IpReasmOKs"),
                                                    ("fd00:2::1", "sockstat6", "Ip6ReasmOKs")])
def test_a_full_link_carries_whole_datagrams_and_leaves_few_pieces(network, address, counts, whole):
    hosts, routers = two_hosts(network)
    for n, (host, router) in enumerate(zip(hosts, routers), 1):
        router.config["port"][0]["capacity_mbps"] = 20
        host.start(router)
        host.sh(f"ip address add fd00:{n}::1/16 dev pl0")
    network.converge()
    hosts[0].run(sys.executable, "-c", FLOOD, address)
    assert routers[0].counter("drops", "queue_full") > 500
    assert int(re.search(r"FRAG6?: inuse (\d+)", hosts[1].sh(f"cat /proc/net/{counts}"))[1]) < 150
    # The link has room for 3,300 in that time.
    assert int(re.search(rf"{whole}\s+(\d+)", hosts[1].sh("nstat --ignore --zeros --noupdate"))[1]) > 2000
