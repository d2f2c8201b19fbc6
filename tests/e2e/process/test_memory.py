"""A router's live bytes follow what it holds now, and not what it has been through."""
import time
from statistics import median

import pytest

from routers import wait_for
from test_metrics import samples


@pytest.fixture(autouse=True)
def no_thread_caches(monkeypatch):
    """glibc counts the freed blocks in them as in use."""
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.tcache_count=0")


def live_bytes(router):
    """The least of a few readings, since some work may be under way."""
    return min(router.counter("memory", "live_heap_bytes") for _ in range(5))


def sizes_at_rest(routers):
    """The least of each over 2.5 s. For 1.8 s of that it may remember former costs (rule P2): up to 4 KB."""
    readings = []
    for _ in range(25):
        time.sleep(0.1)
        readings.append([live_bytes(router) for router in routers])
    return list(map(min, zip(*readings)))


def gains_per_round(routers, work):
    """The first rounds grow queues to their length. After those, sizes waver by a kilobyte or so, since glibc
    may hand out a larger block than was asked for. So a leak is told by its sum over many rounds."""
    warm_up, compared, apart = 2, 3, 20
    sizes = []
    for number in range(-warm_up, apart + compared):
        work()
        if number >= 0 and number % apart < compared:
            sizes.append(sizes_at_rest(routers))
    return [(median(course[compared:]) - median(course[:compared])) / apart for course in zip(*sizes)]


def test_the_counter_and_the_metric_show_what_a_router_holds(network):
    few, many = network.add("few"), network.add("many")
    many.config["prefixes"] += [f"172.16.{n // 256}.{n % 256}/32" for n in range(20_000)]
    network.start(converge=False)
    least = 20_000 * 4
    assert live_bytes(many) > live_bytes(few) + least
    assert samples(many)["plantain_live_heap_bytes"] > samples(few)["plantain_live_heap_bytes"] + least
    assert "live_heap_bytes" in few.run("show", "counters").stdout


def test_changes_and_requests_leave_nothing_behind(network):
    a, b, c, _ = network.build("ab bc cd ad ac", legacy="b")
    network.start()

    changes = 24

    def churn():
        for change in range(changes):
            stored = c.counter("control", "adverts_stored")
            a.ask("cost", port=1 + change % 2, cost=100 - change // 2 % 2 * 90)
            # Quicker changes would be flooded as one.
            wait_for(lambda stored=stored: c.counter("control", "adverts_stored") > stored, "the news")
            b.ask("routes")
        network.converge()

    assert max(gains_per_round(network.routers, churn)) < 4 * changes


def test_reloads_and_new_sessions_leave_nothing_behind(network):
    hub, *spokes = network.build("ab ac ad ae")
    hub.config["prefixes"] += [f"172.16.{n // 8}.{n % 8 * 32}/27" for n in range(300)]
    network.start()

    def upheaval():
        for cost in (100, 10):
            hub.config["port"][0]["cost"] = cost
            hub.write()
            hub.hang_up()
            wait_for(lambda cost=cost: hub.port(1)["cost"] == cost, "the reload")
        for spoke in spokes:
            spoke.kill()
        network.start()

    assert gains_per_round([hub], upheaval)[0] < 256
