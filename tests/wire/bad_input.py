"""Datagrams that no healthy router sends. They go only to this host's own routers, on links within it."""
import random
import socket
import struct
import sys
import time
from collections import namedtuple
from contextlib import suppress
from itertools import count

from decode import (DATA, LANES, MEDDLED_TTL, PREFIX, PROBE, RECORD_HEADER, REPORT, SEPARATOR, VERSION,
                    Decoder, nonce_of)
from path_ids import make_path_id, trail_bytes

PAUSE_S = 0.005
IpOptions = namedtuple("IpOptions", "family level set_ttl get_ttl")
IP_OPTIONS = {4: IpOptions(socket.AF_INET, socket.IPPROTO_IP, socket.IP_TTL, 12),  # IP_RECVTTL
              6: IpOptions(socket.AF_INET6, socket.IPPROTO_IPV6, socket.IPV6_UNICAST_HOPS,
                           socket.IPV6_RECVHOPLIMIT)}


def own_socket(network, place, kind):
    """Bound to the address of this host's routers. Returns that too."""
    host = "::1" if network.ip_version == 6 else network.hosts[place]
    opened = socket.socket(IP_OPTIONS[network.ip_version].family, kind, socket.IPPROTO_UDP)
    opened.bind((host, 0))
    return opened, host


def local_datagrams(network, place, clock, until):
    """(the receiving router, the UDP header and payload) of what this host's routers send each other, but
    for separators. A slow reader misses some."""
    routers = {network.listen[router][1] + channel: router
               for router in network.routers_on(place) for channel in range(3)}
    (raw, host), ip = own_socket(network, place, socket.SOCK_RAW), IP_OPTIONS[network.ip_version]
    with raw:
        raw.setsockopt(ip.level, ip.get_ttl, 1)
        raw.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 21)
        raw.settimeout(0.1)
        while clock.now() < until:
            with suppress(TimeoutError):
                udp, [(_, _, ttl)], _, sender = raw.recvmsg(65535, socket.CMSG_SPACE(4))
                udp = udp[20:] if network.ip_version == 4 else udp
                router, ttl = routers.get(int.from_bytes(udp[2:4])), int.from_bytes(ttl, sys.byteorder)
                if router and sender[0] == host and ttl != MEDDLED_TTL and 8 + SEPARATOR < len(udp) <= 1480:
                    yield router, udp[:6] + bytes(2) + udp[8:]  # loopback leaves the checksum unfinished


def falsify(draw, udp):
    """A later counter, so that only the tag refuses it, and one more change: a goodbye, or a flipped bit."""
    false = bytearray(udp)
    if false[9] != 1:  # a hello has no counter
        struct.pack_into("<Q", false, 16, struct.unpack_from("<Q", false, 16)[0] + draw.choice((1, 5000)))
    false[24 if false[9] in (2, 3) else draw.randrange(24, len(false))] ^= 4
    return bytes(false)


def meddle(ordeal, network, place, clock):
    """Sends copies again: as they were, altered, and from much earlier, so across restarts too."""
    draw, kept = random.Random(place), {}
    (raw, host), ip = own_socket(network, place, socket.SOCK_RAW), IP_OPTIONS[network.ip_version]
    with raw:
        raw.setsockopt(ip.level, ip.set_ttl, MEDDLED_TTL)
        if network.ip_version == 6:  # where UDP cannot go without a checksum
            raw.setsockopt(ip.level, socket.IPV6_CHECKSUM, 6)
        due = float("-inf")
        for _, udp in local_datagrams(network, place, clock, ordeal.duration):
            if udp[9] == 1 or clock.now() > due:
                kept.setdefault(udp[9] if udp[9] < REPORT else udp[9] & (REPORT | DATA), []).append(udp)
            if clock.now() > due:
                due = clock.now() + PAUSE_S
                for copy in (udp, falsify(draw, udp), draw.choice(draw.choice(list(kept.values())))):
                    raw.sendto(copy, (host, 0))


def unreadable_probe(draw, end, egress, token):
    good = make_path_id([end, (egress, 1)], egress, {egress})
    path_id = draw.choice((good[:draw.randrange(1, 8)], b"\0" + good[1:], b"\xff" + good[1:]))
    rest = path_id + struct.pack("<IBBH", token, 255, 0, 0) + trail_bytes([end])
    size = RECORD_HEADER + len(rest)
    return struct.pack("<HBBHHBBHxx", size, PROBE, 0, egress, *end, 1, len(path_id)) + rest


def send_unreadable_ids(network, place, clock, until):
    """No command makes a router send an unreadable path ID. So this stands in for faulty legacy neighbours:
    it has the network's key, and signs probes in their sessions, on a lane that they do not use."""
    draw, decoder = random.Random(place), Decoder(network, place)
    upgraded = network.initial_state().upgraded
    for router, udp in local_datagrams(network, place, clock, -1):
        decoder.datagram(clock.now(), (router, udp[11]), udp[8:], True)
    ways = [(session, direction) for (far, session), direction in decoder.sessions_in_use()
            if far[0] in upgraded and direction.end[0] not in upgraded]
    sender, host = own_socket(network, place, socket.SOCK_DGRAM)
    with sender:
        clock.sleep_until(0)
        for token in count() if ways else ():
            if clock.now() > until:
                return
            session, way = ways[token % len(ways)]
            counter = 1 + token // len(ways)  # a gap would be taken for loss
            lane = (way.end[0] + way.far[0] + LANES // 2) % LANES
            header = struct.pack("<BBBBIQ", VERSION, DATA + lane, 1, way.far[1], session, counter)
            egress = draw.choice((way.far[0], draw.choice(sorted(upgraded))))
            signed = header + bytes(PREFIX) + unreadable_probe(draw, way.end, egress, token)
            tag = way.ciphers[1].encrypt(nonce_of(header), b"", signed)
            sender.sendto(signed + tag, (host, network.listen[way.far[0]][1] + 2))
            time.sleep(PAUSE_S / 3)
