"""A listing costs the router what it shows, and only for as long as it takes."""
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from routers import wait_for

PREFIXES = 300_000
CLIENTS = 8


def mebibytes(router, field):
    status = Path(f"/proc/{router.process.pid}/status").read_text()
    return int(re.search(rf"{field}:\s+(\d+)", status)[1]) / 1024


@pytest.fixture
def router(network):
    owner, observer = network.build("ab")
    owner.config["prefixes"] = [f"{20 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24" for n in range(PREFIXES)]
    network.start()
    return observer


def ask_at_once(router, **members):
    with ThreadPoolExecutor(CLIENTS) as pool:
        return list(pool.map(lambda _: router.ask("routes", **members)[0], range(CLIENTS)))


def test_a_short_listing_takes_no_memory_and_a_long_one_gives_it_back(router):
    peak, resident = mebibytes(router, "VmHWM"), mebibytes(router, "VmRSS")
    for entry in ask_at_once(router, max_prefixes=2):
        assert len(entry["prefixes"]) == 2 and entry["prefix_count"] == PREFIXES
    assert mebibytes(router, "VmHWM") < peak + 10
    assert {len(entry["prefixes"]) for entry in ask_at_once(router)} == {PREFIXES}
    wait_for(lambda: mebibytes(router, "VmRSS") < resident + 40, "the memory to be returned", timeout=10)
