"""A router that nears a limit on its memory drops packets, and goes on."""
import contextlib
import os
import re
import resource
import subprocess
import sys
import time
from pathlib import Path

import pytest

from circuits import paused
from customers import Customer, ip_packet
from routers import wait_for

FIFTY_THREADS = """
import sys, threading
for _ in range(50):
    threading.Thread(target=threading.Event().wait, daemon=True).start()
print(flush=True)
sys.stdin.read()
"""


def limit_memory(router, more_bytes):
    status = Path(f"/proc/{router.process.pid}/status").read_text()
    limit = int(re.search(r"VmData:\s+(\d+)", status)[1]) * 1024 + more_bytes
    usual = resource.getrlimit(resource.RLIMIT_DATA)
    resource.prlimit(router.process.pid, resource.RLIMIT_DATA, (limit, usual[1]))
    return usual


@contextlib.contextmanager
def memory_limited(router, more_bytes):
    usual = limit_memory(router, more_bytes)
    yield
    time.sleep(1.5)  # Until its links have given up what they hold.
    resource.prlimit(router.process.pid, resource.RLIMIT_DATA, usual)


def wait_until_it_carries(sender, receiver):
    wait_for(lambda: sender.send(receiver.address, b"last") or b"last" in receiver.received, "a later packet")


def test_a_queue_for_a_stalled_neighbour_stops_growing(network):
    a, b = network.build("ab")
    network.start()
    sender = Customer(a)
    packets = ip_packet(sender.address, "10.2.0.1", bytes(1400)) * 45
    with paused(b), memory_limited(a, 24 << 20):
        for _ in range(100):  # 64 MB
            for _ in range(10):
                sender.send_raw(packets)
            time.sleep(0.001)
    assert a.counter("drops", "queue_full") > 0
    wait_until_it_carries(sender, Customer(b))


def test_what_an_egress_has_no_room_to_remember_is_dropped(network):
    a = network.add("a")
    a.config["access"]["bundle"] = True
    network.start()
    customer = Customer(a)
    header = ip_packet(customer.address, "10.1.0.2", bytes(4))[:-4]
    bundles = [b"".join(header + n.to_bytes(4, "big") for n in range(first, first + 2000))
               for first in range(0, 50_000, 2000)]
    with memory_limited(a, 2 << 20):
        for bundle in bundles:
            customer.send_raw(bundle)
    assert a.counter("drops", "queue_full") > 0
    wait_until_it_carries(customer, customer)


@pytest.mark.root
def test_a_router_that_can_start_no_thread_still_takes_commands(network):
    a = network.add("a")
    as_user = ["setpriv", f"--ruid={100_000 + os.getpid()}", "--bounding-set=-sys_admin,-sys_resource"]
    a.start(wrapper=["prlimit", "--nproc=50", *as_user])
    with subprocess.Popen([*as_user, sys.executable, "-c", FIFTY_THREADS], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as others:
        assert others.stdout.readline()
        a.run("drain", "--no-wait")
        assert a.ask("status")["drained"]


def many_prefixes(count):
    return [f"{20 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24" for n in range(count)]


def test_a_listing_that_has_no_room_is_refused(network):
    a, b = network.build("ab")
    b.config["prefixes"] = many_prefixes(150_000)
    network.start()
    for mebibytes in range(10, 20, 2):
        limit_memory(a, mebibytes << 20)
        assert "too little memory" in a.send_line(b'{"command": "routes"}')["error"]


def resident_mebibytes(router):
    return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{router.process.pid}/status").read_text())[1]) >> 10


@pytest.mark.parametrize("spare_mebibytes", [0, 16])
def test_a_router_outlives_prefixes_that_it_has_no_room_for(network, spare_mebibytes):
    a, b, c = network.build("ab ac bc")
    c.config["prefixes"].append("0.0.0.0/0")
    network.start()
    sender, receiver = Customer(a), Customer(c)
    wait_until_it_carries(sender, receiver)
    usual = limit_memory(a, spare_mebibytes << 20)
    b.config["prefixes"] = many_prefixes(500_000)
    b.reload()
    a.wait_for_log("no memory for more of the network's prefixes")
    flow = {"source": sender.address, "destination": b.config["prefixes"][-1].replace("0/24", "1"),
            "protocol": 17, "source_port": 1, "destination_port": 1}
    wait_for(lambda: all(each.ask("flow", **flow)["destination"]["name"] == "b" for each in (c, a)),
             "news of b's last prefix")
    for prefix in b.config["prefixes"][::5000]:
        sender.send(prefix.replace("0/24", "1"), b"for b")
    wait_for(lambda: sender.send("99.0.0.1", b"for c") or b"for c" in receiver.received, "a packet for c")
    assert b"for b" not in receiver.received
    resource.prlimit(a.process.pid, resource.RLIMIT_DATA, usual)
    network.converge()


@pytest.mark.parametrize("words", [["--dry-run"], [], ["--confirm", 600]], ids=["dry run", "reload", "trial"])
def test_files_that_have_no_room_are_refused_before_memory_runs_out(network, words):
    a = network.add("a")
    network.start()
    small = a.config["prefixes"]
    a.config["prefixes"] = many_prefixes(500_000)
    a.write()
    for mebibytes in 0, 16, 32, 64:
        limit_memory(a, mebibytes << 20)
        refusal = a.run("reload", *words, check=False)
        assert refusal.returncode == 1 and "too little memory" in refusal.stderr
    limit_memory(a, 0)
    a.config["prefixes"] = small + ["10.9.0.0/16"]
    a.reload()


def test_a_trial_can_be_confirmed_with_no_memory_to_spare(network):
    a = network.add("a")
    network.start()
    a.config["prefixes"] = many_prefixes(500_000)
    a.write()
    a.run("reload", "--confirm", 600)
    network.converge()
    limit_memory(a, 0)
    a.run("confirm")
    assert not (a.state / "fallback.toml").exists()


@pytest.mark.parametrize("words", [["--dry-run"], []], ids=["dry run", "reload"])
def test_a_refused_reload_gives_its_memory_back(network, words):
    a = network.add("a")
    network.start()
    before = resident_mebibytes(a)
    a.config["prefixes"] = many_prefixes(500_000) + ["10.1.0.0/166"]
    a.write()
    assert "10.1.0.0/166" in a.run("reload", *words, check=False).stderr
    wait_for(lambda: resident_mebibytes(a) < before + 10, "the memory to be returned")
