"""Traffic that only loads the routers, at rates too high to follow every packet. It shares links and
datagrams with the clients' packets, and is told from them by its IPv4 identification."""
import random
import socket

from clients import TICK_S, ip_packet
from decode import BALLAST_ID

IMIX = {64: 7, 576: 4, 1280: 1}
IPV6_EXTRA = 20  # ip_packet() takes the size that the packet would have with that header
BUNDLES, PACKETS, PORTS_AT = 4000, 10, 20


def draw_bundle(draw, network, routers):
    """(an access port, a packet size, like packets back to back)"""
    source, (size,) = draw.choice(routers), draw.choices(list(IMIX), list(IMIX.values()))
    destinations = draw.choices([router for router in network.configs if router != source], k=PACKETS)
    packets = (ip_packet(draw, source, each, 0, size + IPV6_EXTRA, BALLAST_ID) for each in destinations)
    return network.access_port(source), size, bytearray().join(packets)


def send_ballast(ordeal, network, place, clock, pps):
    """This host's share. Each packet is of a new flow."""
    draw, routers = random.Random(place), network.routers_on(place)
    bundles = [draw_bundle(draw, network, routers) for _ in range(BUNDLES)]
    in_a_tick = round(pps * TICK_S * len(routers) / len(network.configs) / PACKETS)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        for tick in range(round(ordeal.duration / TICK_S)):
            clock.sleep_until(tick * TICK_S)
            for port, size, bundle in draw.choices(bundles, k=in_a_tick * (clock.now() - 1 < tick * TICK_S)):
                for at in range(PORTS_AT, PORTS_AT + 4):
                    bundle[at::size] = draw.randbytes(PACKETS)
                sender.sendto(bundle, port)
