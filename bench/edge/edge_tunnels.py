"""What can join the two edges of a line: Plantain, wireguard-go, or the kernel's VXLAN."""
import ipaddress
import json
import os
import random
import subprocess
from pathlib import Path

from edge_line import CUSTOMERS, UNDERLAY, Line, ip, run

WIREGUARD_OVERHEAD = 80
VXLAN_OVERHEAD = 50


def fill_main_table(line: Line, edge: int) -> None:
    """Scattered exits by the edge's own customer, as BGP would write them."""
    networks = random.Random(edge).sample(range(11 << 16, 127 << 16), line.shape.bgp_routes)
    way = f"via 10.{edge + 1}.0.2"
    for first in range(0, len(networks), 50_000):  # `ip` keeps memory for each line of a batch.
        ip(line.edges[edge], *(f"route add {ipaddress.IPv4Address(network << 8)}/24 {way}"
                               for network in networks[first:first + 50_000]))


def has_converged(programs: Path, socket: Path) -> bool:
    status = subprocess.run([programs / "plantain", "show", "status", "--socket", socket, "--json"],
                            capture_output=True)
    return status.returncode == 0 and bool(json.loads(status.stdout)["idle"])


def plantain(line: Line, programs: Path, encrypt: bool) -> None:
    shape = line.shape
    line.write("keys", f'[[key]]\nid = 1\nsecret = "{os.urandom(32).hex()}"\n')
    for edge in (0, 1):
        settings = [f"id = {edge + 1}", f'listen = "{UNDERLAY[edge]}:7000"', 'key_file = "keys"',
                    'metrics = "off"', f"workers = {len(line.edge_cores[edge])}",
                    f'prefixes = ["{CUSTOMERS[edge]}"]', 'access.tun = "plantain0"']
        if shape.mtu != 1500:
            settings.append(f"access.mtu_bytes = {shape.mtu}")
        if shape.bgp_routes:
            fill_main_table(line, edge)
            settings += ["kernel.install_table = 254", 'access.source_check = "off"',
                         'capture.circuits = ["west", "east"]']
        settings += ["[[port]]", "number = 1", f'neighbor = "{UNDERLAY[1 - edge]}:7000"', "neighbor_port = 1",
                     f"mtu_bytes = {shape.mtu}", *(["encrypt = true"] if encrypt else [])]
        line.start(edge, programs / "plantaind", line.write(f"{edge}.toml", "\n".join(settings) + "\n"))
    for edge in (0, 1):
        line.wait_for_device(edge, "plantain0")
        if not shape.bgp_routes:
            ip(line.edges[edge], "link set plantain0 up", f"route add {CUSTOMERS[1 - edge]} dev plantain0")
    if shape.bgp_routes:
        line.wait_for("convergence",
                      lambda: all(has_converged(programs, line.folder / f"{edge}.sock") for edge in (0, 1)))


def wireguard_go(line: Line, program: Path) -> None:
    keys = [run("wg", "genkey") for _ in line.edges]
    for edge, space in enumerate(line.edges):
        name = f"wg{os.getpid()}-{edge}"
        socket = Path(f"/var/run/wireguard/{name}.sock")
        line.stack.callback(socket.unlink, missing_ok=True)
        line.start(edge, program, "--foreground", name)
        line.wait_for(str(socket), socket.exists)
        run("ip", "netns", "exec", space, "wg", "set", name, "listen-port", 51820,
            "private-key", line.write(name, keys[edge]),
            "peer", run("wg", "pubkey", text=keys[1 - edge]).strip(),
            "endpoint", f"{UNDERLAY[1 - edge]}:51820", "allowed-ips", CUSTOMERS[1 - edge])
        ip(space, f"link set {name} up mtu {line.shape.mtu - WIREGUARD_OVERHEAD} txqueuelen 2000",
           f"route add {CUSTOMERS[1 - edge]} dev {name}")


def vxlan(line: Line) -> None:
    """RPS moves each edge's work to the cores that a daemon would have."""
    for edge, space in enumerate(line.edges):
        ip(space, f"link add vxlan0 mtu {line.shape.mtu - VXLAN_OVERHEAD} type vxlan id 1 dstport 4789 "
                  f"local {UNDERLAY[edge]} remote {UNDERLAY[1 - edge]}",
           f"address add 172.16.0.{edge + 1}/24 dev vxlan0", "link set vxlan0 up",
           f"route add {CUSTOMERS[1 - edge]} via 172.16.0.{2 - edge}")
        cores = line.edge_cores[edge]
        mask = sum(1 << core for core in cores).to_bytes(4 * (max(cores) // 32 + 1), "big").hex(",", 4)
        run("ip", "netns", "exec", space, "tee",
            *(f"/sys/class/net/{device}/queues/rx-0/rps_cpus" for device in ("west", "east")), text=mask)
