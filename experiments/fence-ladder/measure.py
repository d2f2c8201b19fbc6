"""Builds a stopped border's rules by hand, with a fence for each prefix length, and times a forwarded packet.

Run it as root in a network namespace of its own: `unshare --net python3 measure.py`.
"""
import socket
import subprocess
import time

PACKETS = 30_000
# From 9.0.0.1 to 203.0.113.1, which only BGP's table has.
PACKET = bytes.fromhex("4500001c00000000401135cf09000001cb007101") + bytes.fromhex("0009000900080000")


def ip(lines: list[str]) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def build(circuits: int, lengths: list[int]) -> None:
    while subprocess.check_output(["ip", "rule", "show", "priority", "32765"]):
        ip(["rule flush priority 32765"])
    lookups = ["90", "main suppress_prefixlength 0", "101", "91"]
    for length in sorted(lengths, reverse=True):
        ip([f"route replace unreachable 198.51.100.0/{length} table {1000 + length}" if length >= 22
            else f"route replace unreachable 128.0.0.0/{length} table {1000 + length}"])
        lookups += [f"102 suppress_prefixlength {length - 1}", str(1000 + length)]
    names = [*(f"cust{number}" for number in range(circuits - 1)), "in"]
    ip([f"rule add priority 32765 iif {name} lookup {each}" for name in names for each in [*lookups, "102"]])


def time_packet() -> float:
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as sender:
        start = time.process_time()
        for _ in range(PACKETS):
            sender.sendto(PACKET, ("far", 0x800, 0, 0, bytes.fromhex("020000000001")))
        return (time.process_time() - start) / PACKETS * 1e6


def main() -> None:
    subprocess.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 "
                   "net.ipv4.conf.default.rp_filter=0", shell=True, check=True)
    ip(["link add name in address 02:00:00:00:00:01 up type veth peer name far", "link set far up",
        "tuntap add out mode tun", "link set out up", "address add 192.0.2.1/24 dev in",
        "route add default dev out table 102", "route add 198.51.0.0/16 dev out table 102"])
    build(1, [8, 24])
    print("a /24 of the backbone's inside BGP's /16:", subprocess.run(
        "ip route get 198.51.100.1 from 9.0.0.1 iif in 2>&1", shell=True, stdout=subprocess.PIPE).stdout)
    for circuits in 1, 50:
        for lengths in [8], list(range(8, 33)):
            build(circuits, lengths)
            times = [round(time_packet(), 1) for _ in range(3)]
            print(f"{circuits} circuits, {len(lengths)} lengths: {times} us")


main()
