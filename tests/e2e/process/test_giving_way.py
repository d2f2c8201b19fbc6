"""A stub's control thread lets workers go first, but not while it is late."""
import os
import platform
import re
import signal
from pathlib import Path

import pytest

from routers import wait_for

pytestmark = pytest.mark.skipif([int(n) for n in re.findall(r"\d+", platform.release())[:2]] < [6, 12],
                                reason="a thread can choose its slice from Linux 6.12")


def gives_way(router):
    """The control thread is the process's first."""
    state = Path(f"/proc/{router.process.pid}/sched").read_text()
    return int(re.search(r"se\.slice *: *(\d+)", state)[1]) > 10_000_000


def test_only_a_stub_gives_way_and_only_while_it_is_one_and_on_time(network):
    stub, one, other = (network.add(name) for name in ("stub", "one", "other"))
    network.link(stub, one, cost=100)
    network.link(stub, other, cost=100)
    network.link(one, other, cost=1)
    network.link(one, network.add("beyond"))
    network.start()
    wait_for(lambda: gives_way(stub), "the stub to give way")
    assert not gives_way(one)
    assert os.getpriority(os.PRIO_PROCESS, stub.process.pid) == os.getpriority(os.PRIO_PROCESS, 0)

    stub.pause()
    wait_for(lambda: one.port(1)["status"] != "up", "the stall to show")
    stub.process.send_signal(signal.SIGCONT)
    wait_for(lambda: not gives_way(stub), "the late stub to hurry")
    wait_for(lambda: gives_way(stub), "it to give way again")

    other.stop()
    wait_for(lambda: not gives_way(stub), "a router that is no longer a stub to hurry")
