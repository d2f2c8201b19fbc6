"""The hosts behind TUN devices. Each is joined to the UDP port that its router would otherwise have had, so
the clients and the capture treat all routers alike. What is sent while a device is missing is lost."""
import select
import socket
from contextlib import suppress

from clients import SINK, SO_RCVBUFFORCE, keep_only
from outside import TUN_PREFIX
from verdicts import TOO_LATE_S

ETH_P_ALL, ETH_P_IP, ETH_P_IPV6 = 3, 0x0800, 0x86DD
SOL_PACKET, PACKET_IGNORE_OUTGOING = 263, 23
ON_A_TUN_DEVICE = (0x20, 0, 0, 0xFFFFF01C), (0x15, 0, 1, 0xFFFE)  # the hardware type is ARPHRD_NONE


def device_of(router):
    return f"{TUN_PREFIX}{router}"


def open_port(network, router):
    port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    port.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 24)
    port.bind(network.access_port(router))
    return port


def join_devices(network, routers, clock, duration):
    ports = {device_of(router): open_port(network, router) for router in routers}
    devices = {port: device for device, port in ports.items()}
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL)) as wire:
        wire.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
        wire.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
        keep_only(wire, ON_A_TUN_DEVICE)
        while clock.now() < duration + TOO_LATE_S / 2:
            for ready in select.select([wire, *devices], [], [], 0.1)[0]:
                with suppress(OSError):  # nothing more waits, or the device has gone with its router
                    while ready is wire:
                        packet, (device, *_) = wire.recvfrom(2048, socket.MSG_DONTWAIT)
                        if device in ports:
                            ports[device].sendto(packet, SINK)
                    while packet := ready.recv(2048, socket.MSG_DONTWAIT):
                        wire.sendto(packet, (devices[ready], ETH_P_IP if packet[0] >> 4 == 4 else ETH_P_IPV6))
