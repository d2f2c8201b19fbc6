"""tshark, with wireshark/plantain.lua, reads a capture of running routers."""
import subprocess

import pytest

from customers import Customer, ip_packet
from routers import PORT, wait_for

FLOWS = range(2001, 2021)


class Capture:
    """Of the network's own link ports, on loopback."""

    def __init__(self, network, dissector):
        self.file, self.dissector = network.folder / "links.pcapng", dissector
        links = f"dst net {network.subnet}.0/24 and udp dst portrange {PORT}-{PORT + 2}"
        self.dumpcap = subprocess.Popen(["dumpcap", "-q", "-i", "lo", "-f", links, "-a", "duration:120",
                                         "-w", self.file], stderr=subprocess.DEVNULL)
        network.own(self)
        wait_for(lambda: self.file.exists() and self.file.stat().st_size, "the capture to start")

    def close(self):
        self.dumpcap.terminate()
        self.dumpcap.wait()

    def read(self, display_filter, *fields, options=()):
        """One tuple for each frame. A field that recurs in it has its values joined by commas."""
        # Or tshark follows a busy capture for as long as that grows.
        snapshot = self.file.with_stem("snapshot")
        snapshot.write_bytes(self.file.read_bytes())
        result = subprocess.run(
            ["tshark", "-n", "-X", f"lua_script:{self.dissector}", "-r", snapshot, "-Y", display_filter,
             *options, "-T", "fields", *(f"-e{field}" for field in fields)],
            capture_output=True, encoding="utf-8")
        assert "Lua" not in result.stderr
        return [tuple(line.split("\t")) for line in result.stdout.splitlines()]

    def values(self, display_filter, field, **options):
        return [value for (row,) in self.read(display_filter, field, **options) for value in row.split(",")]


@pytest.mark.root
def test_tshark_shows_what_routers_said_and_carried(network, repository):
    a, b, c = network.build("ab bc", legacy="b")
    a.config["name"] = "Zürich"
    capture = Capture(network, repository / "wireshark/plantain.lua")
    network.start()
    sender, receiver = Customer(a), Customer(c)
    # Sent as one bundle, these leave in a burst, and each spans two datagrams.
    packets = [ip_packet(sender.address, receiver.address, bytes(1472), flow) for flow in FLOWS]
    sender.send_raw(b"".join(packets))
    sender.send("fd00:3::1", b"last", source="fd00:1::1")
    receiver.wait_for(b"last")
    a.run("ping", "c")
    wait_for(lambda: capture.read("plantain.probe.responder == 3", "frame.number"), "the capture to catch up")
    capture.close()

    misread = "!plantain || _ws.malformed || _ws.lua.error || plantain.malformed"
    assert capture.read(misread, "frame.number") == []
    assert set(capture.read("plantain.hello.router == 3", "plantain.hello.port", "plantain.to_port",
                            "plantain.hello.mtu")) == {("1", "2", "1500")}
    assert set(capture.values("plantain.advert.name", "plantain.advert.name")) == {"Zürich", "b", "c"}
    assert {"10.3.0.0/16", "fd00:3::/32"} <= set(capture.values("plantain", "plantain.advert.prefix"))
    assert set(capture.values("plantain.link.cost", "plantain.link.cost")) == {"10"}
    assert int(capture.values("plantain.kind in {3..4}", "plantain.status.digest")[-1], 16) == \
        int(a.ask("status")["database_digest"], 16)

    last_link = f"ip.dst == {c.host} && plantain.record.kind == 0"
    for options in ((), ("-2",)):
        inner_ports = map(int, capture.values(last_link, "udp.srcport", options=options))
        assert [port for port in inner_ports if port in FLOWS] == list(FLOWS)
    fields = ("record.egress", "record.to_router", "record.to_port", "path.stretch_end", "path.port",
              "trail.router", "trail.port")
    assert capture.read(f"{last_link} && ipv6.dst == fd00:3::1", *(f"plantain.{field}" for field in fields),
                        options=("-Eoccurrence=l",)) == [("3", "2", "2", "2", "2", "2", "2")]
    assert capture.values(last_link, "plantain.path.port") == ["1", "2"] * (len(FLOWS) + 1)
    assert capture.values(last_link, "plantain.trail.router") == ["1", "2"] * (len(FLOWS) + 1)
