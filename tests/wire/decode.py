"""Turns a host's capture into observations. Written from the wire formats in docs/reference alone."""
import hashlib
import mmap
import socket
import struct
from collections import Counter, defaultdict, namedtuple
from dataclasses import dataclass, field

import xxhash
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from link_reports import has_poll, refusals
from truth import endpoint
from witness import LAYOUT, WITNESS_PORT, Witness

VERSION, ADVERT, VEILED = 2, 1, 128
HELLO, CONTROL, BEAT, REPORT, DATA, LANES = 1, 2, 3, 32, 64, 16
IP_PACKET, PROBE, ANSWER, DETOURED_REPORT, PAIR_NOTE = range(5)
ENVELOPE, TAG, STATUS, DIGEST_AT, PREFIX, RECORD_HEADER = 16, 16, 26, 18, 14, 14
RECORD_FIELDS, COMPLETED, WAITED_AT = struct.Struct("<HBBHHBBHB"), 4, 13
IP_AND_UDP = {4: struct.Struct("!8xB3x4s4sHH4x"), 6: struct.Struct("!7xB16s16sHH4x")}  # by IP version
SEPARATOR = 24  # its size
BALLAST_ID = bytes.fromhex("ba11")  # see ballast.py
LINK_PARTS, LOSSY, SUSPECT = 3, 128, 192
DETOUR_FLAG, DETOUR_HEAD = 32, 11
LONG_SILENCE_S = 0.012  # an answer is due within 4 ms (rule L1), and missed after 20 more (L3)
MEDDLED_TTL = 7  # tells the copies that bad_input.py sends from the routers' own datagrams

# `packet` identifies an IP packet by all its bytes but the TTL and the header checksum.
Sent = namedtuple("Sent", "time router packet ttl flow source destination")
Delivered = namedtuple("Delivered", "time router packet ttl source")
# `end` sent it, to `receiver`. `overtaken`: the underlay let a later datagram pass its own.
# It lay in the datagrams of `stream` from `counter` to `last_counter`.
Hop = namedtuple("Hop", "time end receiver packet kind stream counter last_counter overtaken mark egress to "
                        "path_id stamped_at is_completed trail waited")
Repair = namedtuple("Repair", "time end stream counter")  # a data datagram that is sent again
# Counters that a report refuses. It `has_arrived` if it was seen on the last link to their sender.
Refusal = namedtuple("Refusal", "time stream first last has_arrived")
Answer = namedtuple("Answer", "time end packet mark trail")
FLOODED, FIRST_SUMMARY, LATER_SUMMARY = 0, 1, 2  # an Advert's `in_summary`; rule F5 makes later ones
Advert = namedtuple("Advert", "time end far session key version in_summary")
Opened = namedtuple("Opened", "time end far")  # the first datagram of a session
Status = namedtuple("Status", "time end key_id digest")  # a beat that differs from the last on its link
Alarm = namedtuple("Alarm", "time end")  # its router advertises that end of a link as suspect
Graded = namedtuple("Graded", "time end")  # or as lossy
Silence = namedtuple("Silence", "time end seconds")  # data or a poll that `end` sent was not answered so long
Heard = namedtuple("Heard", "time witness")


def udp_packets(path):
    """Reads tcpdump's file: microseconds, cooked framing. A power cut may have torn its end."""
    if path.stat().st_size < 24:
        return
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        assert data[:4] == bytes.fromhex("d4c3b2a1"), "not a little-endian pcap file"
        at = 24
        while at + 16 <= len(data):
            seconds, microseconds, size, full_size = struct.unpack_from("<IIII", data, at)
            assert size == full_size, "the capture cut a packet short"
            if at + 16 + size > len(data):
                return
            headers = IP_AND_UDP[data[at + 36] >> 4]
            ttl, source, destination, from_port, to_port = headers.unpack_from(data, at + 36)
            yield (seconds + microseconds / 1e6, ttl, (source, from_port), (destination, to_port),
                   data[at + 36 + headers.size:at + 16 + size])
            at += 16 + size


def costed_out_ends(advert):
    """(Alarm or Graded, end) for each."""
    origin, part = struct.unpack_from("<HH", advert)
    content = advert[16:]
    if part >= LINK_PARTS or not content:
        return []
    content = content[2 + content[1]:] if part == 0 else content
    links = content[2 + int.from_bytes(content[:2], "little"):]
    return [(Alarm if link[-1] >= SUSPECT else Graded, (origin, link[0]))
            for link in struct.iter_unpack("8B", links) if link[-1] >= LOSSY]


def on_steady_clock(packets, life):
    """The capture is stamped by the wall clock, which may be set at any time. The host's own witnesses say
    what it read. What follows the last of them is left out. No two packets get the same time."""
    waiting, previous, latest = [], None, float("-inf")
    for packet in packets:
        waiting.append(packet)
        if packet[3][1] != WITNESS_PORT or packet[2][0] != packet[3][0]:
            continue
        witness = Witness(*LAYOUT.unpack(packet[4]))
        assert witness.life == life, "two runs share a host"
        previous = previous or witness
        assert witness.serial <= previous.serial + 1 or witness.time < previous.time + 0.05, \
            "a gap in the capture"
        stepped = abs(witness.zero - previous.zero) > 0.001
        for wall, *rest in waiting:
            time = wall - witness.zero
            if stepped and not previous.time <= time <= packet[0] - witness.zero:
                time = min(wall - previous.zero, witness.time)
            latest = max(latest + 1e-9, time)
            yield latest, *rest
        waiting, previous = [], witness


def split_burst(payload):
    following = payload[:8] + (int.from_bytes(payload[8:16], "little") + 1).to_bytes(8, "little")
    size = payload.find(following, ENVELOPE)
    return [payload] if size < 0 else [payload[at:at + size] for at in range(0, len(payload), size)]


def split_ip(payload):
    at = 0
    while at < len(payload):
        v4 = payload[at] >> 4 == 4
        size = int.from_bytes(payload[at + 2:at + 4]) if v4 else 40 + int.from_bytes(payload[at + 4:at + 6])
        yield payload[at:at + size]
        at += size


def is_icmp(ip):
    """Customers here send none, so it is a router's answer to what it could not carry."""
    return ip[9] == 1 if ip[0] >> 4 == 4 else ip[6] == 58


def identify(ip):
    """Returns the packet's identity and its TTL."""
    if ip[0] >> 4 == 4:
        return xxhash.xxh64_intdigest(ip[:8] + ip[9:10] + ip[12:]), ip[8]
    return xxhash.xxh64_intdigest(ip[:7] + ip[8:]), ip[7]


def identify_probe(token, trail):
    return -int.from_bytes(token + trail[:2])


def identify_note(note, trail, egress):
    """Its writer's clock is in it, so no two are alike."""
    return xxhash.xxh64_intdigest(note + trail[:2], seed=egress)


def blake2b(secret, message):
    return hashlib.blake2b(message, key=secret, digest_size=16).digest()


def session_context(key_id, sender, receiver):
    """Each end is (router, port, nonce)."""
    return b"plantain session" + struct.pack("<BHBQHBQ", key_id, *sender, *receiver)


def unveiled(session_key, counter, body):
    """The items of a control datagram's body."""
    key = hashlib.blake2b(b"plantain veil", key=session_key, digest_size=32).digest()
    plain = Cipher(algorithms.ChaCha20(key, struct.pack("<8xQ", counter)), None).decryptor().update(body)
    items, at = bytearray(body), STATUS
    while at < len(body):
        kind, size = struct.unpack_from("<BH", body, at)
        if kind & VEILED:
            items[at], items[at + 3:at + 3 + size] = kind - VEILED, plain[at + 3:at + 3 + size]
        at += 3 + size
    return bytes(items[STATUS:])


def nonce_of(datagram, is_repair=False):
    return datagram[1:2] + bytes([is_repair, 0, 0]) + datagram[8:ENVELOPE]


@dataclass
class Direction:
    """Of one session."""
    end: tuple
    far: tuple
    session: int
    ciphers: dict
    bodies: dict = field(default_factory=lambda: defaultdict(dict))  # their hashes, by kind and counter
    refusals: set = field(default_factory=set)
    highest: Counter = field(default_factory=Counter)
    pieces: dict = field(default_factory=lambda: defaultdict(dict))
    status: tuple = ()
    summarised: set = field(default_factory=set)  # the bounds of its summaries' pieces
    keys: dict = field(default_factory=dict)  # of the ciphers

    def stream(self, kind):
        return self.session, self.end, kind

    def summary_of(self, origin, part):
        covered = any(first <= (origin << 16 | part) <= last for first, last in self.summarised)
        return LATER_SUMMARY if covered else FIRST_SUMMARY


class Decoder:
    """Of the datagrams on links. `flaws` counts departures from the documented format."""

    def __init__(self, network, place):
        self.place = place
        self.network, self.observations, self.flaws, self.counts = network, [], Counter(), Counter()
        self._headers = IP_AND_UDP[network.ip_version].size
        self._directions = defaultdict(dict)  # by receiving end and session field; a nonce can have suitors
        self._unanswered = {}  # since when, by sending end

    def sessions_in_use(self):
        """((the receiving end, its session field), direction), the latest for each end."""
        used = {name[0]: (name, direction) for name, candidates in self._directions.items()
                for direction in candidates.values() if direction.status}
        return used.values()

    def _flaw(self, name, own):
        self.flaws += {name: int(own)}

    def datagram(self, time, far, datagram, own):
        version, kind, key_id, counter = struct.unpack_from("<BBB5xQ", datagram)
        self.counts["datagrams"] += own
        if version != VERSION:
            self._flaw("wrong version", True)
        if len(datagram) == SEPARATOR:
            self.counts["separators"] += own
            return self._flaw("separator with content", any(datagram[2:]))
        if kind == HELLO:
            return self._hello(far, self.network.secrets[key_id], datagram)
        direction = self.direction_of(far, datagram)
        if not direction:
            return self._flaw("tag fits no session", own)  # another host's may be older than this capture
        if len(datagram) + self._headers > min(self.network.mtus[direction.end], self.network.mtus[far]):
            self._flaw("larger than the MTU", True)
        if own and not direction.bodies:
            self.observations.append(Opened(time, direction.end, far))
        body = datagram[ENVELOPE:-TAG]
        if kind >= REPORT:
            self._time_answers(time, direction, kind >= DATA or has_poll(body))
        if self._is_repeated(direction, kind, counter, body):
            if kind >= DATA:
                return self.observations.append(Repair(time, direction.end, direction.stream(kind), counter))
            self.counts["datagrams that the underlay repeated"] += not own
            return self._flaw("nonce used twice", own)
        overtaken = counter < direction.highest[kind]
        direction.highest[kind] = max(counter, direction.highest[kind])
        if kind == CONTROL:
            self._items(time, direction, unveiled(direction.keys[key_id], counter, body))
        elif kind >= DATA:
            self._stream((time, direction, counter, overtaken), kind, body)
        elif kind >= REPORT:
            self._report(time, direction, kind, body)
        # News stands in for beats (rule F7), for as long as there is some at each.
        if own and kind < REPORT and direction.status != (status := (key_id, body[DIGEST_AT:STATUS])):
            direction.status = status
            self.observations.append(Status(time, direction.end, *status))

    def _time_answers(self, time, direction, wants_answer):
        asked = self._unanswered.pop(direction.far, time)
        if time - asked > LONG_SILENCE_S:
            self.observations.append(Silence(asked, direction.far, time - asked))
        if wants_answer:
            self._unanswered.setdefault(direction.end, time)

    def _is_repeated(self, direction, kind, counter, body):
        """A counter has one body, even under another key. A session that recurred would be caught too."""
        known, digest = direction.bodies[kind], xxhash.xxh64_intdigest(body)
        if counter not in known:
            known[counter] = digest
            return False
        self._flaw("nonce used twice", known[counter] != digest)
        return True

    def _report(self, time, direction, kind, body, has_arrived=True):
        for traffic_class, *counters in refusals(body):
            stream = direction.session, direction.far, DATA + traffic_class * LANES + kind % LANES
            if (refusal := (stream, *counters, has_arrived)) not in direction.refusals:
                direction.refusals.add(refusal)
                self.observations.append(Refusal(time, *refusal))

    def _detoured_report(self, time, egress, has_arrived, datagram):
        """Only the hosts at its link's ends know its session."""
        kind, port, counter = struct.unpack_from("<xBxB4xQ", datagram)
        direction = self.direction_of((egress, port), datagram)
        if not direction:
            return self._flaw("tag fits no session", len(self.network.hosts) == 1)
        self._is_repeated(direction, kind, counter, datagram[ENVELOPE:-TAG])
        self.counts["reports that came by another way"] += has_arrived
        self._report(time, direction, kind, datagram[ENVELOPE:-TAG], has_arrived)

    def _hello(self, far_end, secret, datagram):
        if blake2b(secret, datagram[:-TAG]) != datagram[-TAG:]:
            self._flaw("hello with a wrong tag", True)
        stage, port, router, own, echoed = struct.unpack_from("<BBHQQ", datagram, ENVELOPE)
        if stage == 1:
            return
        near, far = (router, port, own), (*far_end, echoed)
        for sender, receiver in ((near, far), (far, near)):
            candidates = self._directions[receiver[:2], receiver[2] & 0xFFFFFFFF]
            if (sender, receiver) not in candidates:
                keys = {key_id: blake2b(key, session_context(key_id, sender, receiver))
                        for key_id, key in self.network.secrets.items()}
                ciphers = {key_id: AESGCM(key) for key_id, key in keys.items()}
                candidates[sender, receiver] = Direction(sender[:2], receiver[:2], own ^ echoed, ciphers,
                                                         keys=keys)

    def direction_of(self, far, datagram):
        """That whose key gives the datagram's tag, if any."""
        key_id, session_field = struct.unpack_from("<2xBxI", datagram)
        for direction in reversed(self._directions[far, session_field].values()):
            for is_repair in range(1 + (datagram[1] >= DATA)):
                try:
                    nonce = nonce_of(datagram, is_repair)
                    direction.ciphers[key_id].decrypt(nonce, datagram[-TAG:], datagram[:-TAG])
                    return direction
                except InvalidTag:
                    continue

    def _items(self, time, direction, items):
        listed, listed_in = [], None
        while items:
            kind, size = struct.unpack_from("<BH", items)
            item, items = items[3:3 + size], items[3 + size:]
            if kind == 1 and xxhash.xxh32_intdigest(item[16:]) != int.from_bytes(item[12:16], "little"):
                self._flaw("advertisement with a wrong hash", True)
            if kind == ADVERT:
                self.observations += (seen(time, end) for seen, end in costed_out_ends(item)
                                      if end[0] == direction.end[0])
            if kind == 3:
                origin, part, *version = listed[-1]
                listed = [(origin, part + 1 + n, *version) for n in range(int.from_bytes(item[:2], "little"))]
            else:
                headers = {1: item[:16], 2: item[8:], 4: item[:16]}.get(kind, b"")
                listed, listed_in = list(struct.iter_unpack("<HHQI", headers)), kind
            for fields in listed:
                in_summary = direction.summary_of(*fields[:2]) if listed_in == 2 else FLOODED
                self.observations.append(Advert(time, direction.end, direction.far, direction.session,
                                                fields[:2], fields[2:], in_summary))
            if kind == 2:
                direction.summarised.add(struct.unpack_from("<II", item))

    def _stream(self, sighting, kind, body):
        counter, (continued, place) = sighting[2], struct.unpack_from("<HH", body, PREFIX - 4)
        at = PREFIX + continued
        if continued:
            self._piece(sighting, (kind, counter - (place >> 12)), place & 0xFFF, body[PREFIX:at])
        while len(body) - at >= RECORD_HEADER:
            size = int.from_bytes(body[at:at + 2], "little")
            if at + size <= len(body):
                self._record(sighting, kind, (counter, counter), body[at:at + size])
            else:
                self._piece(sighting, (kind, counter), 0, body[at:])
            at += size

    def _piece(self, sighting, name, offset, piece):
        pieces = sighting[1].pieces[name]
        pieces[offset] = piece
        if 0 in pieces and sum(map(len, pieces.values())) == int.from_bytes(pieces[0][:2], "little"):
            record = b"".join(piece for _, piece in sorted(sighting[1].pieces.pop(name).items()))
            self._record(sighting, name[0], (name[1], name[1] + len(pieces) - 1), record)

    def _record(self, sighting, datagram_kind, counters, record):
        time, direction, _, overtaken = sighting
        _, kind, mark, egress, to_router, to_port, hops, stamp, flags = RECORD_FIELDS.unpack_from(record)
        stamped_at, id_size = divmod(stamp, 1 << 10)
        payload, trail = record[RECORD_HEADER + id_size:-3 * hops], record[-3 * hops:]
        if kind == DETOURED_REPORT:
            if flags & DETOUR_FLAG:
                payload = payload[DETOUR_HEAD + payload[DETOUR_HEAD - 1]:]
            if payload:
                self._detoured_report(time, egress, direction.far[0] == egress, payload)
            return
        if kind == IP_PACKET and payload[4:6] == BALLAST_ID and payload[0] == 0x45:
            self.counts["ballast packets"] += hops == 1 and self.network.host[direction.end[0]] == self.place
            return
        if kind == ANSWER:
            if hops == 1:
                self.observations.append(Answer(time, direction.end, identify_probe(payload[:4], payload[8:]),
                                                payload[5], payload[8:]))
            return
        if kind == IP_PACKET:
            packet = identify(payload)[0]
        elif kind == PROBE:
            packet = identify_probe(payload[:4], trail)
        elif kind == PAIR_NOTE:
            packet = identify_note(payload, trail, egress)
        else:
            return self._flaw("record of an unknown kind", True)
        path_id = record[RECORD_HEADER:RECORD_HEADER + id_size]
        self.observations.append(Hop(time, direction.end, direction.far[0], packet, kind,
                                     direction.stream(datagram_kind), *counters, overtaken, mark, egress,
                                     (to_router, to_port), path_id, stamped_at, bool(flags & COMPLETED),
                                     trail, record[WAITED_AT]))


class Capture(Decoder):
    """`observations` are in the order of the wire, on the host's clock, and include what other hosts sent."""

    def __init__(self, path, network, place, life):
        super().__init__(network, place)
        own_address = socket.inet_aton(network.hosts[place])
        links = {(host, port + channel): router for router, (host, port) in network.listen.items()
                 for channel in range(3)}
        access = {endpoint(config["access"]["listen"]): router for router, config in network.configs.items()}
        for time, ttl, source, destination, payload in on_steady_clock(udp_packets(path), life):
            if ttl == MEDDLED_TTL:
                self.counts["replayed or forged datagrams"] += 1
            elif destination in links:
                own = len(network.hosts) == 1 or source[0] == own_address
                for datagram in split_burst(payload):
                    self.datagram(time, (links[destination], datagram[3]), datagram, own)
            elif destination in access:
                self.observations += (self._sent(time, access[destination], ip) for ip in split_ip(payload))
            elif source in access:
                self.observations += (Delivered(time, access[source], *identify(ip), self._flow(ip)[1])
                                      for ip in split_ip(payload) if not is_icmp(ip))
            elif destination == (own_address, WITNESS_PORT):
                self.observations.append(Heard(time, Witness(*LAYOUT.unpack(payload))))

    def _flow(self, ip):
        """The flow, and the owners of its source and destination."""
        start, size = (12, 4) if ip[0] >> 4 == 4 else (8, 16)
        flow = ip[start:start + 2 * size + 4]
        return (xxhash.xxh64_intdigest(flow), self.network.owner(flow[:size]),
                self.network.owner(flow[size:2 * size]))

    def _sent(self, time, router, ip):
        return Sent(time, router, *identify(ip), *self._flow(ip))
