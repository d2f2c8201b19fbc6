"""What routers do while a link is suspect or a router is drained."""
import signal
import time

from customers import Customer
from routers import wait_for


def test_flows_spread_while_the_second_path_is_suspect(network):
    a, b, c = network.build("ab ac cb")
    a.config["timers"]["suspect_ms"] = 100
    network.start()
    sender, receiver = Customer(a), Customer(b)

    def flows_by_second_path_in_a_stall():
        wait_for(lambda: a.ask("paths", router="2")[0]["status"] == "found", "a pair")
        network.converge()
        before, received = b.port(2)["counters"]["packets_in"], len(receiver.received)
        c.pause()
        try:
            wait_for(lambda: a.port(2)["status"] != "up", "the alarm")
            time.sleep(0.02)
            for flow in range(64):
                sender.send(receiver.address, b"flow", source_port=flow + 1)
            time.sleep(0.02)
        finally:
            c.process.send_signal(signal.SIGCONT)
        wait_for(lambda: len(receiver.received) == received + 64, "every packet")
        return b.port(2)["counters"]["packets_in"] - before

    # A busy host can stretch a stall past 300 ms, and then it is rightly taken for a failure.
    assert any(flows_by_second_path_in_a_stall() > 0 for _ in range(5))


def test_a_drained_router_keeps_to_the_nearest_owner_and_off_its_drained_link(network):
    """The far owner has the lower id, and the drained link is the shortest way to the near one."""
    a, far, near, round_about = (network.add(name, mode="legacy") for name in "abcd")
    for ends, cost in ((a, near), 10), ((a, far), 500), ((a, round_about), 10), ((round_about, near), 10):
        network.link(*ends, cost=cost)
    for owner in far, near:
        owner.config["prefixes"].append("10.200.0.0/16")
    a.config["port"][0]["drained"] = True
    network.start()
    a.run("drain")
    wait_for(lambda: a.ask("routes", router="3")[0]["default_route"]["last_resort"], "the drain")
    network.converge()
    sender, *owners = Customer(a), Customer(far), Customer(near)

    sender.send("10.200.0.1", b"shared")
    wait_for(lambda: any(owner.received for owner in owners), "the packet")
    assert [owner.received for owner in owners] == [[], [b"shared"]]
    assert a.route_to(near) == ["a", "d"]


def test_a_shared_prefixs_packets_wait_for_a_stalled_owner_but_not_for_a_dead_one(network):
    a, near, far = (network.add(name, mode="legacy") for name in "abc")
    network.link(a, near)
    network.link(a, far, cost=50)
    for owner in near, far:
        owner.config["prefixes"].append("10.200.0.0/16")
    a.config["timers"]["suspect_ms"] = 100
    network.start()
    sender, *owners = Customer(a), Customer(near), Customer(far)

    def send_once_it_is_suspect():
        network.converge()
        for owner in owners:
            owner.received.clear()
        near.pause()
        wait_for(lambda: a.port(1)["status"] != "up", "the alarm")
        time.sleep(0.02)
        sender.send("10.200.0.1", b"shared")
        time.sleep(0.02)

    def reaches_the_near_owner_in_a_stall():
        send_once_it_is_suspect()
        near.process.send_signal(signal.SIGCONT)
        wait_for(lambda: any(owner.received for owner in owners), "the packet")
        return owners[0].received

    assert any(reaches_the_near_owner_in_a_stall() for _ in range(5))
    send_once_it_is_suspect()
    try:
        owners[1].wait_for(b"shared")
    finally:
        near.process.send_signal(signal.SIGCONT)
