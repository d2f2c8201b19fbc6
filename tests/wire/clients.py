"""What is sent into the routers of one host: customers' packets and an operator's probes."""
import ctypes
import json
import random
import socket
import struct
import time
from contextlib import suppress

from decode import BALLAST_ID, is_icmp
from path_ids import make_path_id
from truth import SERVICES

SINK = ("127.0.0.1", 6998)
TICK_S, BURST_S, FLOWS_OF_A_PAIR, TRAIN = 0.005, 0.2, 4, 4
SO_ATTACH_FILTER, SO_RCVBUFFORCE = 26, 33
# Classic BPF, which sees the UDP header first: if the IP packet's bytes 4 to 7 are ballast's, drop it.
NOT_BALLAST = (0x20, 0, 0, 12), (0x15, 1, 0, int.from_bytes(BALLAST_ID) << 16 | 0x4000)


def keep_only(receiver, steps):
    """A socket filter whose last step goes on to keep the packet, or skips one step to drop it."""
    steps = *steps, (0x06, 0, 0, 0xFFFF), (0x06, 0, 0, 0)
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    receiver.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)


def ip_packet(draw, source, destination, flow, size=None, identification=bytes(2)):
    size = size or draw.choices((72, 576, 1500), (14, 5, 1))[0]
    udp = flow.to_bytes(4) + struct.pack("!HH", size - 40, 0) + draw.randbytes(size - 48)
    if flow % 2 and destination > 0:
        return struct.pack("!IHBB" + "HHH8xH" * 2, 6 << 28, len(udp), 17, 64,
                           0xFD00, 0, source, 1, 0xFD00, 0, destination, 1) + udp
    words = [0x4500, 20 + len(udp), int.from_bytes(identification), 0x4000, 64 << 8 | 17, 0]
    for router in (source, destination):
        network = 10 << 24 if router > 0 else int.from_bytes(SERVICES) << 16
        words += divmod(network | abs(router) << 8 | 1, 1 << 16)
    words[5] = -sum(words) % 0xFFFF
    return struct.pack("!10H", *words) + udp


def draw_traffic(draw, routers, busy, services):
    """(ingress, source, destination, flow) without end. Half goes between a few upgraded pairs, so that they
    have flows enough to spread. One in 100 is forged. Trains in lasting flows come on top, to show order."""
    while True:
        ingress, destination = draw.choice(busy) if draw.random() < 0.5 else draw.sample(routers, 2)
        if services and draw.random() < 0.2:
            destination = -draw.choice(services)
        source = draw.choice(routers) if draw.random() < 0.01 else ingress
        train = [(ingress, ingress, destination, draw.randrange(FLOWS_OF_A_PAIR))] * TRAIN
        yield [(ingress, source, destination, draw.getrandbits(32))] + train * (draw.random() < 0.04)


def be_customers(ordeal, network, place, clock, pps, tally_file):
    """Sends this host's share, reads what comes back, and leaves its own count of both."""
    draw, tally = random.Random(), {"sent": 0, "received": 0}
    access = {router: network.access_port(router) for router in network.routers_on(place)}
    busy = [tuple(map(ordeal.id, pair)) for pair in ordeal.busy_pairs]
    traffic = draw_traffic(draw, list(network.configs), busy, ordeal.services)
    bursts = {round(at / TICK_S) for at in ordeal.bursts}
    client, sink = (socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2))
    sink.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
    keep_only(sink, NOT_BALLAST)
    sink.bind(SINK)
    for tick in range(round(ordeal.duration / TICK_S)):
        clock.sleep_until(tick * TICK_S)
        due = clock.now() - 1 < tick * TICK_S  # what a pause held up is not made good
        for _ in range(round(pps * (BURST_S if tick in bursts else TICK_S)) * due):
            for ingress, *header in next(traffic):
                if ingress in access:
                    client.sendto(ip_packet(draw, *header), access[ingress])
                    tally["sent"] += 1
        with suppress(BlockingIOError):
            while ip := sink.recv(2048, socket.MSG_DONTWAIT):
                tally["received"] += not is_icmp(ip)
    sink.settimeout(1)
    with suppress(TimeoutError):
        while ip := sink.recv(2048):
            tally["received"] += not is_icmp(ip)
    tally_file.write_text(json.dumps(tally))


def command(socket_file, **request):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(10)
        connection.connect(str(socket_file))
        connection.sendall(json.dumps(request).encode() + b"\n")
        return json.loads(connection.makefile().readline())["result"]


def send_probes(ordeal, network, router, clock, socket_file):
    """Along random walks, good and bad. A probe's answer is the only place where an egress's mark shows."""
    draw, upgraded = random.Random(router), network.initial_state().upgraded
    clock.sleep_until(0)
    while clock.now() < ordeal.duration:
        path, egress = [], router
        while egress == router or draw.random() < 0.5:
            path = path[:12 * (len(path) < 12)]
            path.append(draw.choice(network.ends[egress if path else router]))
            egress = network.far_end[path[-1]][0]
        good = make_path_id(path, egress, upgraded)
        path_id = draw.choice((good, good[:-4] + draw.randbytes(4)))
        command(socket_file, command="probe", router_id=egress, path_id=path_id.hex(), hop_limit=255,
                timeout_ms=20)
        time.sleep(0.005)
