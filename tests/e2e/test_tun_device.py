"""The TUN device on a real host."""
import time

import pytest

from routers import wait_for
from wired_hosts import Host

pytestmark = pytest.mark.root


def test_a_long_list_of_its_prefixes_is_withdrawn_without_holding_up_the_router(network):
    prefixes = [f"{20 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24" for n in range(150_000)]
    host = Host(network)
    router = network.add("a", prefixes=prefixes,
                         access={"tun": "pl0", "listen": "127.0.0.1:7010", "tun_prefixes": prefixes[::2]})
    router.start(wrapper=host.wrapper)
    host.sh("ip link set pl0 down")
    start = time.monotonic()
    wait_for(lambda: router.ask("database", router="1")[0]["prefix_count"] == 75_000, "the withdrawal")
    assert time.monotonic() - start < 20
