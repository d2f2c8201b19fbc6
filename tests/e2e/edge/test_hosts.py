"""Stock ping, iperf3 and TCP between two hosts, attached by TUN to a mixed network.

    a - p - q - z      a, s and z are upgraded. The lower way is dearer,
    a - r - s - z      so only path IDs, or a failure, send packets along it.
"""
import hashlib
import json
import random
import subprocess
import sys

import pytest
from routers import toml_text, wait_for

pytestmark = pytest.mark.root

WAYS = ("apqz", "arsz")
DIGEST_SERVER = """
import hashlib, socket
with socket.create_server(("", 9000)) as server, server.accept()[0].makefile("rb") as stream:
    print(hashlib.file_digest(stream, "sha256").hexdigest())
"""
STDIN_CLIENT = """
import shutil, socket, sys
with socket.create_connection((sys.argv[1], 9000)) as client, client.makefile("wb") as stream:
    shutil.copyfileobj(sys.stdin.buffer, stream)
"""


class Lab:
    def __init__(self, plantain, folder):
        self.plantain, self.folder = plantain, folder
        self.layout = json.loads((folder / "lab.json").read_text())
        self.far = self.layout["hosts"]["z"]
        self.processes = []

    def show(self, router, *what):
        socket = self.layout["routers"][router]["socket"]
        return json.loads(self.plantain("show", *what, "--json", "--socket", socket).stdout)

    def bytes_sent(self, router, neighbor):
        port, = (port for port in self.show(router, "neighbors") if port["neighbor"]["name"] == neighbor)
        return port["counters"]["bytes_out"]

    def start(self, host, *command, **options):
        namespace = self.layout["hosts"][host]["namespace"]
        self.processes.append(subprocess.Popen(["ip", "netns", "exec", namespace, *command],
                                               stdout=subprocess.PIPE, **options))
        return self.processes[-1]

    def run(self, host, *command):
        process = self.start(host, *command)
        output = process.communicate(timeout=120)[0].decode()
        assert process.returncode == 0, output
        return output

    def serve(self, *command):
        server = self.start("z", *command)
        wait_for(lambda: self.run("z", "ss", "--no-header", "--listening", "--tcp"), "the server")
        return server

    def cut(self, a, b):
        self.plantain("lab", "event", "link_cut", a, b, "--dir", self.folder)


@pytest.fixture
def lab(plantain, tmp_path):
    links = [{"a": a, "b": b, "cost": cost, "delay_ms": 0.2}
             for way, cost in zip(WAYS, (10, 11)) for a, b in zip(way, way[1:])]
    topology = {"routers": [{"name": name} for name in "apqrsz"], "links": links}
    scenario = {"topology": "ring.json", "upgraded": ["a", "s", "z"], "duration_s": 1}
    (tmp_path / "ring.json").write_text(json.dumps(topology))
    (tmp_path / "ring.toml").write_text(toml_text(scenario))
    folder = tmp_path / "lab"
    plantain("lab", "up", tmp_path / "ring.toml", "--dir", folder, "--host", "a", "--host", "z")
    running = Lab(plantain, folder)
    yield running
    for process in running.processes:
        process.kill()
        process.wait()
    plantain("lab", "down", "--dir", folder)


@pytest.mark.parametrize("family, full_size_payload", [("ipv4", "1472"), ("ipv6", "1452")])
def test_ping_crosses_also_at_1500_bytes_unfragmented(lab, family, full_size_payload):
    for size in ("56", full_size_payload):
        output = lab.run("a", "ping", "-c", "5", "-i", "0.05", "-M", "do", "-s", size, lab.far[family])
        assert " 0% packet loss" in output and "DUP" not in output and "wrong data" not in output
    assert lab.show("a", "counters")["data"]["stamped"] == 10


def test_a_fragmented_ping_crosses(lab):
    for family in ("ipv4", "ipv6"):
        output = lab.run("a", "ping", "-c", "3", "-i", "0.05", "-s", "9000", lab.far[family])
        assert " 0% packet loss" in output


@pytest.mark.parametrize("family", ["ipv4", "ipv6"])
def test_sixteen_iperf3_streams_use_both_disjoint_paths(lab, family):
    lab.serve("iperf3", "--server")
    # Fixed ports make the flows, and so their paths, the same in every run.
    report = json.loads(lab.run("a", "iperf3", "--client", lab.far[family], "--parallel", "16",
                                "--cport", "40000", "--bitrate", "20M", "--time", "2", "--json"))
    received = report["end"]["sum_received"]["bytes"]
    assert received > 1_000_000
    for way in WAYS:
        assert all(lab.bytes_sent(a, b) > received / 32 for a, b in zip(way, way[1:])), way
    ingress, egress = (lab.show(router, "counters") for router in "az")
    assert egress["data"]["delivered_marked"] == 0
    assert ingress["io"]["tun_checksum_filled"] > 0
    assert egress["io"]["tun_coalescing_refused"] == egress["io"]["delivery_failed"] == 0


def test_a_tcp_transfer_survives_a_cut_of_its_path_with_its_checksum_intact(lab):
    data = random.Random(1).randbytes(64 << 20)
    server = lab.serve(sys.executable, "-c", DIGEST_SERVER)
    client = lab.start("a", sys.executable, "-c", STDIN_CLIENT, lab.far["ipv4"], stdin=subprocess.PIPE)
    client.stdin.write(data[:len(data) // 2])
    spare, used = sorted(WAYS, key=lambda way: lab.bytes_sent("a", way[1]))
    spare_before = lab.bytes_sent(spare[2], "z")
    lab.cut(used[1], used[2])
    client.communicate(data[len(data) // 2:], timeout=120)

    assert server.communicate(timeout=120)[0].decode().strip() == hashlib.sha256(data).hexdigest()
    assert lab.bytes_sent(spare[2], "z") - spare_before >= len(data) // 2
