"""IPv4 and IPv6 packets, built field by field."""
import ipaddress
import struct
from typing import NamedTuple

IP_IN_IP, TCP, UDP, FRAGMENT, GRE = 4, 6, 17, 44, 47
DONT_FRAGMENT, MORE_FRAGMENTS = 0x4000, 0x2000
ACK, PUSH = 0x10, 0x08
APPLICATION_PORT = 9000


def checksum(data):
    return struct.pack("!H", -int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF)


class Ends(NamedTuple):
    source: str
    destination: str

    @property
    def is_ipv6(self):
        return ":" in self.source

    def addresses(self):
        return b"".join(ipaddress.ip_address(address).packed for address in self)

    def packet(self, protocol, body, number=0, flags=DONT_FRAGMENT):
        if self.is_ipv6:
            return struct.pack("!IHBB", 6 << 28, len(body), protocol, 64) + self.addresses() + body
        start = struct.pack("!BBHHHBB", 0x45, 0, 20 + len(body), number % 65536, flags, 64, protocol)
        return start + checksum(start + self.addresses()) + self.addresses() + body

    def fragments(self, protocol, body, number, size):
        def piece(at):
            part, has_more = body[at:at + size], at + size < len(body)
            if self.is_ipv6:
                return self.packet(FRAGMENT, struct.pack("!BxHI", protocol, at | has_more, number) + part)
            return self.packet(protocol, part, number, at // 8 | MORE_FRAGMENTS * has_more)

        return [piece(at) for at in range(0, len(body), size)]

    def checksum_of(self, protocol, body):
        return checksum(self.addresses() + struct.pack("!HH", protocol, len(body)) + body)

    def udp(self, port, payload, has_checksum=True, to_port=APPLICATION_PORT):
        start = struct.pack("!HHH", port, to_port, 8 + len(payload))
        field = self.checksum_of(UDP, start + bytes(2) + payload).replace(bytes(2), b"\xff\xff")
        return start + (field if has_checksum else bytes(2)) + payload

    def tcp(self, port, sequence, payload, flags):
        start = struct.pack("!HHIIBBH", port, 80, sequence % 2**32, 1, 5 << 4, flags, 500)
        return start + self.checksum_of(TCP, start + bytes(4) + payload) + bytes(2) + payload


def flow_of(packet):
    """Its addresses and protocol, with the ports of TCP and UDP unless it is a fragment."""
    if packet[0] >> 4 == 6:
        return packet[6], packet[8:44 if packet[6] in (TCP, UDP) else 40]
    is_whole = int.from_bytes(packet[6:8], "big") & ~DONT_FRAGMENT == 0
    return packet[9], packet[12:24 if is_whole and packet[9] in (TCP, UDP) else 20]
