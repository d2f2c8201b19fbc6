"""Encrypted links between running routers, as docs/guide/encryption.md describes them."""
import collections
import itertools
import re
import tomllib

import pytest

from customers import Customer, Relay, lossless_traffic
from routers import wait_for
from test_dissector import Capture
from test_metrics import samples

HELLO, KEY_NOTE, DATA = 1, 5, 64
ENCRYPTED, REPAIR = 0x80, 0x40  # In the header's last byte.


def wait_for_encryption(routers, is_on=True):
    wait_for(lambda: all(router.port(1)["encrypted"] == is_on for router in routers), "encryption to change")


@pytest.mark.sanitized
def test_the_lines_owner_reads_nothing_though_it_forces_repairs(network, repository):
    a, b = network.add("a secret place", workers=3), network.add("b", workers=2)
    line = Relay(a, b)
    (example,) = re.findall(r"```toml\n(.*?)```", (repository / "docs/guide/encryption.md").read_text(), re.S)
    b.config["port"] = tomllib.loads(example.replace("192.0.2.2", f"{network.subnet}.201"))["port"]
    seen, numbers = [], itertools.count()

    def lose_some(datagram):
        seen.append(datagram)
        return None if datagram[1] >= DATA and next(numbers) % 5 == 0 else datagram

    line.alter = lose_some
    network.start()
    sender, receiver = Customer(a), Customer(b)
    payloads = [b"secret %d " % number * 100 for number in range(60)]
    for payload in payloads:
        sender.send(receiver.address, payload)
    for payload in payloads:
        receiver.wait_for(payload)

    datagrams = list(seen)
    assert not any(b"secret" in datagram for datagram in datagrams)
    assert {datagram[1] for datagram in datagrams if not datagram[15] & ENCRYPTED} == {HELLO, KEY_NOTE}
    assert any(datagram[15] & REPAIR for datagram in datagrams)
    headers = collections.Counter(datagram[:16] for datagram in set(datagrams) if datagram[1] != HELLO)
    assert set(headers.values()) == {1}
    assert "encrypted" in a.run("show", "neighbors").stdout
    assert samples(a)['plantain_link_encrypted{port="1"}'] == 1


@pytest.mark.sanitized
def test_it_is_turned_on_renewed_and_turned_off_without_loss(network):
    a, b = network.build("ab")
    a.config["workers"] = b.config["workers"] = b.config["timers"]["rekey_s"] = 2
    network.start()
    with lossless_traffic(a, b):
        for is_on in (True, False):
            a.config["port"][0]["encrypt"] = is_on
            a.reload()
            wait_for_encryption([a, b], is_on)
            wait_for(lambda: samples(b)['plantain_link_key_exchanges_total{port="1"}'] >= 2, "a renewal")
    for router in a, b:
        assert router.port(1)["counters"]["times_down"] == 0
        assert not any(router.counter("data_rejected", reason) for reason in ("unknown_key", "bad_tag"))


@pytest.mark.root
def test_tshark_shows_the_handshake_and_then_only_envelopes(network, repository):
    a, _ = network.build("ab")
    a.config["port"][0]["encrypt"] = True
    capture = Capture(network, repository / "wireshark/plantain.lua")
    network.start()
    a.run("ping", "b")
    first_data = f"plantain.encrypted && plantain.kind >= {DATA} && plantain.counter == 1"
    wait_for(lambda: capture.read(first_data, "frame.number"), "the capture to catch up")
    capture.close()
    misread = "!plantain || _ws.malformed || _ws.lua.error || plantain.malformed || plantain.status.digest"
    assert capture.read(misread, "frame.number") == []
    assert len(set(capture.values("plantain.note.next == 1", "plantain.note.message"))) == 2
