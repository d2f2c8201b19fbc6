"""Running routers hear what only a later release, or a broken one, would say. A relay says it for a."""
import struct
import sys
from pathlib import Path

import pytest
import xxhash
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from customers import Customer, Relay
from routers import SECRET, wait_for

sys.path.append(str(Path(__file__).resolve().parents[2] / "wire"))
from decode import (ADVERT, CONTROL, ENVELOPE, HELLO, STATUS, TAG, blake2b, nonce_of,  # noqa: E402
                    session_context)

KEY = bytes.fromhex(SECRET)


class Interpreter:
    """Rewrites what a sends to b, and signs it again."""

    def __init__(self, a, b):
        self.hello = self.advert = self.items = lambda body: body
        self.b, self.cipher = b, None
        Relay(a, b).alter = self.alter

    def alter(self, datagram):
        header, body = datagram[:ENVELOPE], datagram[ENVELOPE:-TAG]
        if header[1] == HELLO:
            self.hellos_seen(header, body)
            signed = header + self.hello(body)
            return signed + blake2b(KEY, signed)
        if header[1] != CONTROL or not self.cipher:
            return datagram
        signed = header + body[:STATUS] + self.items(b"".join(self.rewritten(body[STATUS:])))
        return signed + self.cipher.encrypt(nonce_of(header), b"", signed)

    def hellos_seen(self, header, body):
        _, port, router, own, echoed = struct.unpack_from("<BBHQQ", body)
        if echoed:
            context = session_context(header[2], (router, port, own), (self.b.number, header[3], echoed))
            self.cipher = AESGCM(blake2b(KEY, context))

    def rewritten(self, items):
        while items:
            kind, size = struct.unpack_from("<BH", items)
            value, items = items[3:3 + size], items[3 + size:]
            yield item(kind, self.advert(value) if kind == ADVERT else value)


def item(kind, value):
    return struct.pack("<BH", kind, len(value)) + value


def advert(origin, part, sequence, content):
    return struct.pack("<HHQI", origin, part, sequence, xxhash.xxh32_intdigest(content)) + content


def advertised(viewer, number):
    return next((entry for entry in viewer.ask("database") if entry["router"]["id"] == number), None)


def say_once(interpreter, a, items):
    """On the next control datagram, which a change of cost brings about."""
    waiting = [items]
    interpreter.items = lambda body: body + (waiting.pop() if waiting else b"")
    a.config["port"][0]["cost"] += 1
    a.reload()
    wait_for(lambda: not waiting, "a control datagram")


def test_routers_carry_a_capability_an_item_and_a_condition_that_they_do_not_know(network):
    a, b, c, d = (network.add(name) for name in "abcd")
    interpreter, onward = Interpreter(a, b), []
    interpreter.hello = lambda body: body[:22] + b"\xff" * 8 + body[30:] + b"a later field"
    network.link(b, c)
    network.link(c, d)
    network.start()

    extras = struct.pack("<BBH", 200, 0, 6) + b"router" + struct.pack("<BBH", 201, 1, 4) + b"link"
    links = b"".join(struct.pack("<BHBI", port, 98, port, 10 | condition << 24)
                     for port, condition in enumerate((1, 100, 250), 1))
    later = advert(99, 0, 1, b"\xf1\x05later" + struct.pack("<H", len(extras)) + extras + links)
    say_once(interpreter, a, item(77, b"unknown") + item(ADVERT, later))
    entry = wait_for(lambda: advertised(d, 99), "the advertisement to cross three links")
    assert entry["mode"] == "multipath" and not entry["drained"]
    assert [link["condition"] for link in entry["links"]] == ["drained", "lossy", "suspect"]

    # It has come back to a, which now hands it on byte for byte.
    interpreter.advert = lambda value: onward.append(value) or value
    wait_for(lambda: advertised(a, 99), "the advertisement to reach a")
    for router in (b, c, d):
        router.kill()
    network.start()
    assert later in onward
    receiver = Customer(d)
    Customer(a).send(receiver.address, b"carried")
    receiver.wait_for(b"carried")
    assert all(router.counter("rejected", "malformed") == 0 for router in network.routers)


@pytest.mark.parametrize("said_in", ["advertisement", "summary"])
def test_no_sequence_that_a_key_holder_states_silences_a_router(network, said_in):
    a, b, c = (network.add(name) for name in "abc")
    interpreter = Interpreter(a, b)
    network.link(b, c)
    network.start()
    false = advert(b.number, 0, 2**64 - 1, bytes(4))
    bounds = struct.pack("<II", b.number << 16, b.number << 16)
    items = {"advertisement": item(ADVERT, false), "summary": item(2, bounds + false[:16])}
    say_once(interpreter, a, items[said_in])
    wait_for(lambda: advertised(c, b.number)["sequence"] >= 3 << 62, "b to answer")

    b.kill()
    (b.state / "sequence").unlink()
    b.config["lab"] = {"clock_offset_s": -10**9}
    b.config["port"][1]["cost"] = 77
    network.start()
    assert advertised(c, b.number)["links"][1]["cost"] == advertised(a, b.number)["links"][1]["cost"] == 77


def test_a_link_at_the_largest_cost_is_drained(network):
    a, b, c = network.build("ab ac bc")
    network.start()
    wait_for(lambda: len(a.ask("paths", router="b")[0]["paths"]) == 2, "two paths")
    a.run("cost", "--port", 1, 16_777_215)
    network.converge()
    for source, target in ((a, "b"), (b, "a")):
        paths = source.ask("paths", router=target)[0]
        assert all(len(path["hops"]) == 2 for path in [*paths["paths"], paths["default_route"]])
    c.stop()
    wait_for(lambda: a.route_to(b) == ["a"], "the link to serve as a last resort")
