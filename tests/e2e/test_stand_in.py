"""A router whose control thread is held up, as on a crowded machine, while its other threads run."""
import contextlib
import ctypes
import os
import signal
import time

import pytest

from routers import wait_for

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
# Lateness is excused for half of dead_ms.
TIMERS = {"beat_ms": 50, "suspect_ms": 600, "dead_ms": 5000}


def ptrace(request, thread):
    libc = ctypes.CDLL(None, use_errno=True)
    assert libc.ptrace(request, thread, None, None) == 0, os.strerror(ctypes.get_errno())


@contextlib.contextmanager
def control_thread_held(router):
    thread = router.process.pid
    ptrace(PTRACE_SEIZE, thread)
    ptrace(PTRACE_INTERRUPT, thread)
    os.waitpid(thread, 0)
    try:
        yield
    finally:
        ptrace(PTRACE_DETACH, thread)


def start_pair(network):
    a, b = network.build("ab")
    a.config["timers"] = b.config["timers"] = TIMERS
    network.start()
    return a, b


def times_costed_out(router):
    return router.port(1)["counters"]["times_costed_out"]


@pytest.mark.sanitized
def test_a_late_control_thread_raises_no_alarm(network):
    a, b = start_pair(network)
    refused = b.ask("counters")["rejected"]
    with control_thread_held(a):
        time.sleep(2)
    assert times_costed_out(b) == 0
    assert a.counter("control", "stand_in_turns") > 0
    assert b.ask("counters")["rejected"] == refused


def test_a_stuck_control_thread_is_not_covered_for(network):
    a, b = start_pair(network)
    with control_thread_held(a):
        wait_for(lambda: times_costed_out(b) == 1, "the link to be costed out")
        wait_for(lambda: b.ask("status")["links_up"] == 0, "the link to go down")
    network.converge()


def test_nothing_speaks_for_a_paused_router(network):
    a, b = start_pair(network)
    a.process.send_signal(signal.SIGSTOP)
    time.sleep(2)
    assert times_costed_out(b) == 1
    a.process.send_signal(signal.SIGCONT)
