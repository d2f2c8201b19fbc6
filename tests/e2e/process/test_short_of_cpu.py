"""Rule L9 on real routers: a starved worker loses no link, and a busy one still serves its own customers."""
import contextlib
import ctypes
import os
import sys
import time
from pathlib import Path

import pytest

from circuits import paused
from customers import Customer, ip_packet, lossless_traffic
from routers import wait_for
from wired_hosts import Host, endpoint, wait_for_port

pytestmark = pytest.mark.root

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_FOR_THREADS = 17, 0x4206, 0x4207, 0x40000000
HEAVY = """
import socket, sys
client, bundle = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), bytes.fromhex(sys.argv[1]) * 100
print(flush=True)
while True:
    client.sendto(bundle, ("127.0.0.1", 7010))
"""
LIGHT_PACKETS = 60_000
LIGHT = f"""
import socket, time
client, start = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.monotonic()
for number in range({LIGHT_PACKETS}):
    client.sendto(bytes(100), ("10.1.0.9", 9))
    if number % 20 == 0:
        time.sleep(max(start + number / 20_000 - time.monotonic(), 0))
"""


@contextlib.contextmanager
def worker_held(router, name="data"):
    tasks = Path(f"/proc/{router.process.pid}/task")
    worker = next(int(task.name) for task in tasks.iterdir() if (task / "comm").read_text() == name + "\n")
    ptrace = ctypes.CDLL(None).ptrace
    if ptrace(PTRACE_SEIZE, worker, None, None) != 0:
        pytest.skip("needs ptrace")
    ptrace(PTRACE_INTERRUPT, worker, None, None)
    os.waitpid(worker, WAIT_FOR_THREADS)
    try:
        yield
    finally:
        ptrace(PTRACE_DETACH, worker, None, None)


@pytest.mark.parametrize("is_asleep", [False, True])
def test_a_router_whose_worker_gets_no_core_keeps_its_link(network, is_asleep):
    a, b = network.build("ab")
    for router in a, b:
        router.config["timers"] = {"dead_ms": 800}
    network.start()
    time.sleep(3 * is_asleep)  # The workers leave an idle link to the control threads.
    with worker_held(b):
        if is_asleep:
            Customer(a).send("10.2.0.1", b"wake up")
        time.sleep(3)
    network.dismiss_customers()
    for router in a, b:
        wait_for_port(router, 1, "up")
        assert "-> down" not in router.log()
    with lossless_traffic(a, b):
        pass


def test_a_hub_that_keeps_stalling_gets_no_link_held_down(network):
    a, hub, c = network.build("ab bc")
    for router in a, hub, c:
        router.config["timers"] = {"dead_ms": 4000}
    network.start()
    for _ in range(3):
        with paused(hub):
            wait_for_port(a, 1, "suspect")
            time.sleep(0.4)
        wait_for_port(a, 1, "up")
    assert "held_down" not in a.log() + hub.log() + c.log()


def test_an_egress_that_is_sent_too_much_still_serves_its_own_customers(network):
    hosts = Host(network), Host(network)
    hosts[0].wire(hosts[1], "wire", "192.0.2.1/24", "192.0.2.2/24")
    a = network.add("a", access={"listen": "127.0.0.1:7010"})
    z = network.add("z", access={"tun": "pl0"})
    for router in a, z:
        router.address = router.config["listen"] = endpoint(f"192.0.2.{router.number}")
    network.link(a, z)
    for host, router in zip(hosts, (a, z)):
        host.start(router)
    network.converge()
    hosts[1].sh("ip route add blackhole 10.2.0.9")

    hosts[0].serve(sys.executable, "-c", HEAVY, ip_packet("10.1.0.9", "10.2.0.9", bytes(548)).hex())
    wait_for(lambda: a.counter("drops", "queue_full") + z.counter("io", "socket_overflow") > 0, "an overload")
    hosts[1].run(sys.executable, "-c", LIGHT)
    assert z.counter("io", "access_overflow") < LIGHT_PACKETS / 5
    assert z.counter("data", "admitted") > LIGHT_PACKETS * 3 / 4
