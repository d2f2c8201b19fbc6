"""sFlow, as Debian's sfcapd collects it and tshark decodes it."""
import collections
import json
import select
import subprocess

import pytest

from customers import Customer, udp_socket
from routers import wait_for
from test_frames import line_of_three, transfer_both_ways

CUSTOMERS = 256  # The interface index of their side.


class Collector:
    def __init__(self, network, host="", wrapper=()):
        self.folder = network.folder / "flows"
        self.folder.mkdir()
        host = host or f"{network.subnet}.200"
        self.address = f"{host}:6343"
        self.printed = network.folder / "sfcapd.log"
        with self.printed.open("w") as log:
            self.process = subprocess.Popen(
                [*wrapper, "stdbuf", "-oL", "sfcapd", "-E", "-b", host, "-p", "6343", "-B", "8000000",
                 "-t", "3600", "-w", self.folder], stdout=log, stderr=log)
        network.own(self)
        wait_for(lambda: "Startup" in self.printed.read_text(), "sfcapd to start")

    def close(self):
        self.process.terminate()
        self.process.wait()

    def samples(self):
        return self.printed.read_text().count("Flow Record")

    def flows(self):
        """Ends the collection."""
        self.close()
        return json.loads(subprocess.check_output(["nfdump", "-R", self.folder, "-o", "json"]))


def totals(flows, *keys):
    packets, octets = collections.Counter(), collections.Counter()
    for flow in flows:
        key = tuple(flow.get(each) for each in keys)
        packets[key] += flow["in_packets"]
        octets[key] += flow["in_bytes"]
    return packets, octets


def send(sender, receiver, count, source=None, destination=None):
    for number in range(count):
        payload = f"{len(receiver.received)} {number} ".encode() + bytes(number % 300)
        sender.send(destination or receiver.address, payload, source, 1000 + number % 7)
        if number % 25 == 24:
            receiver.wait_for(payload)


def test_a_transit_routers_samples_add_up_to_its_ports_counters(network, released):
    a, b, c, d = network.build("ab bc bd", legacy="b")
    a.bin_dir = released("0.10.0")
    collector = Collector(network)
    b.config.update(workers=2, sflow={"collector": collector.address, "one_in": 1})
    network.start()
    sender = Customer(a)
    send(sender, Customer(c), 300)
    send(sender, Customer(d), 100, "fd00:1::1", "fd00:4::1")
    send(sender, Customer(b), 50)
    wait_for(lambda: collector.samples() == 450, "every sample")
    flows = collector.flows()
    ports = {port["port"]: port["counters"] for port in b.ask("neighbors")}
    packets, octets = totals(flows, "output_snmp")
    assert packets == {(2,): ports[2]["packets_out"], (3,): ports[3]["packets_out"], (CUSTOMERS,): 50}
    assert (octets[2,], octets[3,]) == (ports[2]["bytes_out"], ports[3]["bytes_out"])
    assert totals(flows, "input_snmp") == ({(1,): ports[1]["packets_in"]}, {(1,): ports[1]["bytes_in"]})
    assert totals(flows, "dst4_addr", "dst6_addr")[0] == {
        ("10.3.0.1", None): 300, (None, "fd00:4::1"): 100, ("10.2.0.1", None): 50}


def test_one_in_twenty_names_the_flooder_though_flows_take_turns(network):
    a, b = network.build("ab")
    collector = Collector(network)
    a.config["sflow"] = {"collector": collector.address, "one_in": 20}
    network.start()
    sender, receiver = Customer(a), Customer(b)
    for number in range(20_000):
        sender.send(receiver.address, str(number).encode(), "10.1.0.1" if number % 4 == 0 else "10.1.0.66")
        if number % 100 == 99:
            wait_for(lambda: len(receiver.received) > number - 100, "the packets")
    wait_for(lambda: len(receiver.received) == 20_000 and collector.samples() > 850, "the samples")
    packets, _ = totals(collector.flows(), "src4_addr", "input_snmp")
    # Each bound is six standard deviations.
    assert abs(packets.total() - a.port(1)["counters"]["packets_out"]) <= 3000
    assert abs(packets["10.1.0.1", CUSTOMERS] - 5000) < 2000


def test_a_reload_starts_and_ends_it_and_its_datagrams_are_well_formed(network, tmp_path):
    a, b = network.build("ab")
    sink = network.own(udp_socket(f"{network.subnet}.200", 6343))
    network.start()
    sender, receiver = Customer(a), Customer(b)
    send(sender, receiver, 25)
    a.config["sflow"] = {"collector": f"{network.subnet}.200:6343", "one_in": 1}
    a.reload()
    assert a.json("show", "config")["sflow"] == a.config["sflow"]
    wait_for(lambda: sender.send(receiver.address, bytes(1001)) or select.select([sink], [], [], 0.1)[0],
             "a sample")
    (tmp_path / "dump").write_text("0 " + sink.recv(2000).hex(" "))
    subprocess.run(["text2pcap", "-q", "-u", "1,6343", tmp_path / "dump", tmp_path / "pcap"], check=True)
    fields = ["sflow_245.version", "sflow_245.agent", "sflow_245.sub_agent_id", "sflow_245.sequence_number",
              "sflow.flow_sample.sample_pool", "sflow_245.header.frame_length", "_ws.malformed"]
    decoded = subprocess.check_output(["tshark", "-r", tmp_path / "pcap", "-Tfields", "-Eoccurrence=f",
                                       *(f"-e{field}" for field in fields)], text=True)
    assert decoded.split() == ["5", a.host, "1", "1", "1", "1029"]

    del a.config["sflow"]
    a.reload()
    while select.select([sink], [], [], 0)[0]:
        sink.recv(2000)
    send(sender, receiver, 100)
    assert not select.select([sink], [], [], 0.2)[0]


@pytest.mark.parametrize("section, complaint", [
    ({"one_in": 5}, "collector"), ({"collector": "0.0.0.0:6343"}, "wildcard"),
    ({"collector": "127.0.0.1"}, "an address and a port"),
    ({"collector": "127.0.0.1:6343", "one_in": 0}, "one_in")])
def test_a_bad_section_is_refused(network, plantain, section, complaint):
    a = network.add("a", sflow=section)
    a.write()
    result = plantain("config", "check", a.file, check=False)
    assert result.returncode != 0 and complaint in result.stdout + result.stderr


@pytest.mark.root
def test_frames_are_sampled_as_their_packets(network):
    hosts, routers = line_of_three(network)
    collector = Collector(network, "127.0.0.1", hosts[1].wrapper)
    routers[1].config["sflow"] = {"collector": collector.address, "one_in": 8}
    transfer_both_ways(network, hosts, routers)
    assert routers[1].counter("data", "sent_in_frames") > 0
    sent = sum(routers[1].port(port)["counters"]["packets_out"] for port in (1, 2))
    wait_for(lambda: 8 * collector.samples() > 0.85 * sent, "the samples")
    flows = collector.flows()
    assert sum(flow["in_packets"] for flow in flows) < 1.15 * sent
    assert 1400 < max(flow["in_bytes"] / flow["in_packets"] for flow in flows) <= 1500
