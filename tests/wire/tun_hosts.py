"""The hosts behind TUN devices. Each is joined to the UDP port that its router would otherwise have had, so
the clients and the capture treat all routers alike. What is sent while a device is missing is lost."""
import ctypes
import select
import socket
import struct
from contextlib import suppress

from clients import SINK, SO_RCVBUFFORCE
from outside import TUN_PREFIX
from truth import endpoint
from verdicts import TOO_LATE_S

ETH_P_ALL, ETH_P_IP, ETH_P_IPV6 = 3, 0x0800, 0x86DD
SOL_PACKET, PACKET_IGNORE_OUTGOING, SO_ATTACH_FILTER = 263, 23, 26
# Classic BPF: load the hardware type; if it is ARPHRD_NONE, keep the packet; else drop it.
TUN_FILTER = (0x20, 0, 0, 0xFFFFF01C), (0x15, 0, 1, 0xFFFE), (0x06, 0, 0, 0xFFFF), (0x06, 0, 0, 0)


def device_of(router):
    return f"{TUN_PREFIX}{router}"


def open_port(network, router):
    port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    port.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 24)
    port.bind(("127.0.0.1", endpoint(network.configs[router]["access"]["listen"])[1]))
    return port


def hear_only_tun_devices(wire):
    """Or it would get every datagram on loopback too."""
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in TUN_FILTER))
    program = struct.pack("HP", len(TUN_FILTER), ctypes.addressof(code))
    wire.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
    wire.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)


def join_devices(network, routers, clock, duration):
    ports = {device_of(router): open_port(network, router) for router in routers}
    devices = {port: device for device, port in ports.items()}
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL)) as wire:
        wire.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
        hear_only_tun_devices(wire)
        while clock.now() < duration + TOO_LATE_S / 2:
            for ready in select.select([wire, *devices], [], [], 0.1)[0]:
                with suppress(OSError):  # nothing more waits, or the device has gone with its router
                    while ready is wire:
                        packet, (device, *_) = wire.recvfrom(2048, socket.MSG_DONTWAIT)
                        if device in ports:
                            ports[device].sendto(packet, SINK)
                    while packet := ready.recv(2048, socket.MSG_DONTWAIT):
                        wire.sendto(packet, (devices[ready], ETH_P_IP if packet[0] >> 4 == 4 else ETH_P_IPV6))
