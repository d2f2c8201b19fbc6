"""A router's size must follow what it holds now. Whatever keeps the mark of a busy moment grows for hours,
since such moments are rare."""
import signal
import time
from pathlib import Path

from customers import Customer
from routers import wait_for

TIDY_INTERVAL_S = 10
SLACK_KIB = 40


def private_kib(router):
    rollup = Path(f"/proc/{router.process.pid}/smaps_rollup").read_text()
    return int(rollup.split("Anonymous:")[1].split()[0])


def stall_under_traffic(router, customer, destination):
    router.process.send_signal(signal.SIGSTOP)
    for _ in range(200):
        customer.send(destination, bytes(1400))
    router.process.send_signal(signal.SIGCONT)


def test_a_router_returns_to_its_size_after_busy_moments(network, monkeypatch):
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.tcache_count=0")  # As the service does.
    hub, *spokes = network.build("ab ac ad ae")
    hub.config["prefixes"] += [f"172.16.{n // 8}.{n % 8 * 32}/27" for n in range(300)]
    network.start()
    customer = network.own(Customer(hub))
    customer.send("10.2.0.1", b"a worker sets up its links at the first packet")
    time.sleep(TIDY_INTERVAL_S + 1)
    before = private_kib(hub)

    for cost in (100, 10):
        hub.config["port"][0]["cost"] = cost
        hub.write()
        hub.hang_up()
        wait_for(lambda cost=cost: hub.port(1)["cost"] == cost, "the reload")
        for spoke in spokes:
            spoke.kill()
        network.start()
        for spoke in spokes:
            stall_under_traffic(hub, customer, f"10.{spoke.number}.0.1")
        hub.ask("routes")
    assert private_kib(hub) > before + SLACK_KIB, "that was not busy enough to tell"

    try:
        wait_for(lambda: private_kib(hub) <= before + SLACK_KIB, "the idle router to shrink",
                 timeout=2 * TIDY_INTERVAL_S + 5)
    finally:
        print(f"KiB: {before} before, {private_kib(hub)} after")
