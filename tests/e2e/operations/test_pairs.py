"""`show pairs`, against the customers' own record of what they sent and got."""
import contextlib
import json
import queue
import select
import signal
import statistics
import struct
import subprocess
import time

import pytest

from customers import Background, Customer, Relay, ip_packet
from routers import wait_for
from test_metrics import get, samples

EF = 46


class Receiver(Customer):
    """`delays` has each packet's, in ms, by its DSCP."""

    def __init__(self, router):
        self.delays = {0: [], EF: []}
        super().__init__(router)

    def step(self):
        if select.select([self.socket], [], [], 0.05)[0]:
            packet = self.socket.recv(65535)
            sent, = struct.unpack_from("d", packet, 28)
            self.delays[packet[1] >> 2].append(1e3 * (time.monotonic() - sent))


class Sender(Background):
    """Up to 1,000 packets a second over 64 flows, of which a twentieth are expedited."""

    def __init__(self, customer, destination, size=100):
        self.customer, self.destination, self.size = customer, destination, size
        self.sent = {0: 0, EF: 0}
        super().__init__()

    def step(self):
        number = sum(self.sent.values())
        dscp = EF if number % 20 == 0 else 0
        packet = bytearray(ip_packet(self.customer.address, self.destination,
                                     struct.pack("d", time.monotonic()).ljust(self.size), number % 64 + 1))
        packet[1] = dscp << 2
        struct.pack_into("!H", packet, 10, (struct.unpack_from("!H", packet, 10)[0] - packet[1]) % 0xFFFF)
        self.customer.send_raw(packet)
        self.sent[dscp] += 1
        time.sleep(0.001)

    def let_pass(self, count):
        target = self.sent[0] + count
        wait_for(lambda: self.sent[0] >= target, "packets to be sent", 60)


class LongRelay(Relay):
    """All that `a` sends takes 100 ms, and the way back none."""

    def __init__(self, a, b):
        waiting, send = queue.SimpleQueue(), super().send_as_a
        self.send_as_a = lambda *datagram: waiting.put((time.monotonic() + 0.1, datagram))

        class Fibre(Background):
            def step(self):
                with contextlib.suppress(queue.Empty):
                    due, datagram = waiting.get(timeout=0.05)
                    time.sleep(max(due - time.monotonic(), 0))
                    send(*datagram)

        super().__init__(a, b)
        a.network.own(Fibre())


def row_of(router, name="default"):
    return next((row for row in router.ask("pairs")["pairs"] if row["class"] == name), {})


def await_all(router, sender, was_cut_off=False):
    """After an egress was cut off, `sent` may include packets for which its word is still to come."""
    def rows():
        found = {dscp: row_of(router, name) for dscp, name in [(0, "default"), (EF, "expedited")]}
        return all(row.get("sent") == sender.sent[dscp] and not (was_cut_off and row["unknown"])
                   for dscp, row in found.items()) and found

    return wait_for(rows, "every packet to be counted")


def assert_exact(router, sender, receiver, was_cut_off=False):
    rows = await_all(router, sender, was_cut_off)
    assert {dscp: row["lost"] for dscp, row in rows.items()} == {
        dscp: sent - len(receiver.delays[dscp]) for dscp, sent in sender.sent.items()}
    return rows


@pytest.mark.sanitized
@pytest.mark.parametrize("legacy", ["", "abc"])
def test_a_full_link_shows_in_its_class_alone_with_several_workers(network, legacy):
    a, b, c = network.build("ab bc", legacy=legacy)
    a.config["workers"], c.config["workers"] = 3, 2
    b.config["port"][1]["capacity_mbps"] = 1
    c.config["name"] = 'c "1"'
    network.start()
    receiver = Receiver(c)
    with contextlib.closing(Sender(Customer(a), receiver.address, 1000)) as sender:
        wait_for(lambda: row_of(a).get("latest_loss_ratio", 0) > 0.2, "the loss to show")
    rows = assert_exact(a, sender, receiver)
    assert rows[0]["to"] == 'c "1"' and rows[0]["lost"] > 0 == rows[EF]["lost"]
    assert a.json("show", "pairs", "10.3.0.1")["pairs"] == list(rows.values())
    assert a.json("show", "pairs", "b")["pairs"] == c.json("show", "pairs")["pairs"] == []
    line = a.run("show", "pairs").stdout.splitlines()[1].split()
    assert line[2:5] == ["default", str(sender.sent[0]), str(rows[0]["lost"])]
    subprocess.run(["promtool", "check", "metrics"], input=get(a.address, "/metrics")[1].encode(), check=True)
    assert samples(a)[r'plantain_pair_packets_total{to="c \"1\"",to_id="3",class="default",fate="lost"}'] == (
        rows[0]["lost"])


def test_the_delay_is_the_customers_own_and_one_way(network):
    a, b = network.add("a"), network.add("b")
    LongRelay(a, b)
    network.start()
    receiver = Receiver(b)
    with contextlib.closing(Sender(Customer(a), receiver.address)):
        wait_for(lambda: receiver.delays[0] and row_of(a).get("delay_ms") == pytest.approx(
            statistics.median(receiver.delays[0][-1000:]), rel=0.1), "the delay to be the customer's", 60)
    assert row_of(a)["delay_ms"] >= 100


def test_counts_hold_through_a_crash_and_a_partition_across_old_routers(network, released):
    a, b, c, d = network.build("ab bd ac cd")
    b.bin_dir = c.bin_dir = released("0.10.0")
    network.start()
    receiver = Receiver(d)
    with contextlib.closing(Sender(Customer(a), receiver.address)) as sender:
        sender.let_pass(500)
        assert [router.counter("drops", "malformed_record") for router in (b, c)] == [0, 0]
        b.kill()
        sender.let_pass(1000)
        c.kill()
        wait_for(lambda: row_of(a).get("lost_at_least"), "the loss to show during the partition")
        network.start()
        sender.let_pass(500)
    assert_exact(a, sender, receiver, was_cut_off=True)


def test_an_old_egress_is_not_asked_and_its_loss_is_unknown(network, released):
    a, b = network.build("ab")
    b.bin_dir = released("0.10.0")
    network.start()
    receiver = Receiver(b)
    with contextlib.closing(Sender(Customer(a), receiver.address)) as sender:
        sender.let_pass(500)
    row = await_all(a, sender)[0]
    assert (row["lost"], row["delay_ms"], row["unknown"]) == (None, None, len(receiver.delays[0]))
    assert a.run("show", "pairs").stdout.splitlines()[1].split()[3:] == 3 * ["unknown"]
    assert not any(b.ask("counters")["drops"].values())


def test_an_egress_that_crashes_leaves_unknown_what_it_had_not_told(network):
    a, _, c = network.build("ab bc")
    network.start()
    receiver = Receiver(c)
    with contextlib.closing(Sender(Customer(a), receiver.address)) as sender:
        wait_for(lambda: row_of(a), "the first count")
        sender.let_pass(300)
        c.kill()
        network.start()
        before = sender.sent[0]
        wait_for(lambda: row_of(a)["sent"] > before and row_of(a)["latest_loss_ratio"] == 0, "new counts", 60)
    row = await_all(a, sender)[0]
    assert row["lost"] is None
    assert 0 <= sender.sent[0] - len(receiver.delays[0]) - row["lost_at_least"] <= row["unknown"]


def test_an_ingress_that_restarts_counts_afresh(network):
    a, b, c = network.build("ab bc")
    b.config["port"][1]["capacity_mbps"] = 1
    network.start()
    customer, receiver = Customer(a), Receiver(c)
    with contextlib.closing(Sender(customer, receiver.address)) as sender:
        wait_for(lambda: row_of(a), "the first count")
    a.kill()
    wait_for(lambda: c.route_to(a) is None, "the crash to be seen")
    network.start()
    receiver.delays = {0: [], EF: []}
    with contextlib.closing(Sender(customer, receiver.address, 1000)) as sender:
        sender.let_pass(1000)
    assert assert_exact(a, sender, receiver)[0]["lost"] > 0


def test_an_egress_that_stands_still_is_said_to_be_unknown_until_it_answers(network):
    a, b = network.build("ab")
    network.start()
    receiver = Receiver(b)
    with contextlib.closing(Sender(Customer(a), receiver.address)) as sender:
        sender.let_pass(300)
        b.pause()
    row = await_all(a, sender)[0]
    assert row["lost"] is None or row["lost"] == sender.sent[0] - len(receiver.delays[0])
    b.process.send_signal(signal.SIGCONT)
    assert_exact(a, sender, receiver, was_cut_off=True)


def test_what_a_stalled_ingress_never_read_makes_the_loss_unknown(network):
    a, b = network.build("ab")
    network.start()
    receiver = Receiver(b)
    with contextlib.closing(Sender(Customer(a), receiver.address)) as sender:
        sender.let_pass(300)
        a.pause()
        sender.let_pass(2000)
        a.process.send_signal(signal.SIGCONT)
        sender.let_pass(300)

    def settled():
        answer = a.ask("pairs")
        counted = sum(row["sent"] for row in answer["pairs"]) + answer["unread"]
        return counted == sum(sender.sent.values()) - a.counter("drops", "foreign_source") and answer

    answer = wait_for(settled, "every packet to be counted")
    assert answer["unread"] > 100 and [row["lost"] for row in answer["pairs"]] == [None, None]
    assert f"in no pair: {answer['unread']}" in a.run("show", "pairs").stdout


def test_the_rules_give_a_months_availability(tmp_path, repository):
    """Seven hours, of which 18 minutes lose 5% and 120 have no packets."""
    def series(fate, values):
        return {"series": f'plantain_pair_packets_total{{to="b",fate="{fate}"}}', "values": values}

    (tmp_path / "case.yml").write_text(json.dumps({
        "rule_files": [str(repository / "packaging" / "alerts.yml")],
        "tests": [{"interval": "30s",
                   "input_series": [series("delivered", "0+95x240 22800x119 22895+95x359 57000x140"),
                                    series("lost", "0x20 5+5x35 180x800"), series("unknown", "0+50x860")],
                   "promql_expr_test": [{"expr": "round(pair:plantain:availability30d, 0.001)",
                                         "eval_time": "425m",
                                         "exp_samples": [{"labels": '{to="b"}', "value": 0.94}]}]}]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "case.yml"], check=True)
