"""Upgrades from the released routers, and back: a router at a time, or by a second network."""
import os
import sys

import pytest

from customers import lossless_traffic
from routers import PORT, Network, wait_for
from wired_hosts import Host

# Sends numbers over 16 flows until SIGTERM. Then it prints how many, and those not answered exactly once.
NUMBERED_QUESTIONS = """
import collections, select, signal, socket, sys, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
flows = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(16)]
answers, sent = collections.Counter(), 0
def listen(seconds):
    for flow in select.select(flows, [], [], seconds)[0]:
        answers[int(flow.recv(2000))] += 1
print(flush=True)
while not signal.sigtimedwait([signal.SIGTERM], 0.001):
    if sent - len(answers) < 50:  # Or a stall would overflow the echo's socket.
        flows[sent % 16].sendto(b"%1000d" % sent, (sys.argv[1], 9000))
        sent += 1
    listen(0)
deadline = time.monotonic() + 5
while len(answers) < sent and time.monotonic() < deadline:
    listen(0.1)
print(sent, *(number for number in range(sent) if answers[number] != 1))
"""


@pytest.fixture
def old_bin(released):
    return released("0.10.0")


@pytest.fixture
def old_network(tmp_path, old_bin, plantain):
    (tmp_path / "old").mkdir()
    old = Network(tmp_path / "old", old_bin, plantain)
    yield old
    old.close()


def start_line(network, hosts, port, device):
    routers = [network.add(name, listen=f"0.0.0.0:{port}", access={"tun": device}) for name in "abc"]
    for n in range(2):
        for settings, far in zip(network.link(*routers[n:n + 2]), (2 * n + 1, 2 * n)):
            settings["neighbor"] = f"192.0.2.{far}:{port}"
    for router in routers:
        router.start(wrapper=hosts[router.name].wrapper)
        hosts[router.name].sh(f"ip address add 10.{router.number}.0.1/32 dev {device}")
    network.converge()
    return routers


def let_pass(router, packets=100):
    target = router.counter("data", "delivered") + packets
    wait_for(lambda: router.counter("data", "delivered") >= target, f"{router.name} to deliver")


@pytest.mark.root
def test_routes_move_to_the_new_release_and_back_with_no_loss(network, old_network):
    """h - a - b - c: h is a customer of a's, and talks to c's host."""
    hosts = {name: Host(network) for name in "abch"}
    for n, (one, other) in enumerate(["ab", "bc"]):
        hosts[one].wire(hosts[other], f"core{n}", f"192.0.2.{2 * n}/31", f"192.0.2.{2 * n + 1}/31")
    hosts["a"].wire(hosts["h"], "lan", "10.1.7.1/24", "10.1.7.2/24")
    hosts["h"].sh("ip route add default via 10.1.7.1")
    old = start_line(old_network, hosts, PORT, "pl0")
    for name in "abc":
        hosts[name].sh("sysctl -qw net.ipv4.conf.all.rp_filter=2; ip route add 10.0.0.0/8 dev pl0")
    hosts["c"].echo("10.3.0.1")
    customer = hosts["h"].serve(sys.executable, "-c", NUMBERED_QUESTIONS, "10.3.0.1")
    let_pass(old[0])

    new = start_line(network, hosts, PORT + 100, "pl1")
    for device, (a, _, c) in ("pl1", new), ("pl0", old), ("pl1", new):
        for name, far_end in ("a", c), ("b", c), ("c", a):
            hosts[name].sh(f"ip route replace 10.0.0.0/8 dev {device}")
            let_pass(far_end)
    for router in old:
        router.stop()
    let_pass(new[0])

    customer.terminate()
    sent, *unanswered = customer.stdout.readline().split()
    assert int(sent) >= 1000 and not unanswered
    assert not any("refused" in router.log() for router in old + new)


def test_a_network_is_upgraded_and_rolled_back_a_router_at_a_time(network, old_bin):
    ring = network.build("ab bc cd da", legacy="bd")
    for router in ring:
        router.bin_dir = old_bin
        router.config["prefixes"] += [f"10.{100 + router.number}.{n}.0/24" for n in range(200)]
    network.start()
    for programs in (network.bin_dir, old_bin):
        for place, router in enumerate(ring):
            with lossless_traffic(ring[place - 1], ring[place - 3]):
                router.stop()
                router.bin_dir = programs
                network.start()
            network.dismiss_customers()
            assert os.path.samefile(f"/proc/{router.process.pid}/exe", programs / "plantaind")
