"""What can join the two edges of a line: Plantain, wireguard-go, or the kernel's VXLAN."""
import ipaddress
import os
import random
from pathlib import Path

from edge_line import CUSTOMERS, UNDERLAY, Line, ip, run, write_cores

WIREGUARD_OVERHEAD = 80


def fill_main_table(line: Line, edge: int) -> None:
    """Scattered exits by the edge's own customer, as BGP would write them."""
    networks = random.Random(edge).sample(range(11 << 16, 127 << 16), line.shape.bgp_routes)
    way = f"via 10.{edge + 1}.0.2"
    for first in range(0, len(networks), 50_000):  # `ip` keeps memory for each line of a batch.
        ip(line.edges[edge], *(f"route add {ipaddress.IPv4Address(network << 8)}/24 {way}"
                               for network in networks[first:first + 50_000]))


def plantain(line: Line, programs: Path, port_settings: list[str]) -> None:
    shape = line.shape
    for edge, space in enumerate(line.edges):
        settings = [f'listen = "{UNDERLAY[edge]}:7000"', f'prefixes = ["{CUSTOMERS[edge]}"]',
                    'access.tun = "plantain0"']
        if shape.mtu != 1500:
            settings.append(f"access.mtu_bytes = {shape.mtu}")
        if shape.bgp_routes:
            fill_main_table(line, edge)
            ip(space, "tuntap add plantain0 mode tap" + " multi_queue" * (line.workers[edge] > 1))
            settings += ["kernel.install_table = 254", 'access.source_check = "off"',
                         'capture.circuits = ["west", "east"]']
        settings += ["[[port]]", "number = 1", f'neighbor = "{UNDERLAY[1 - edge]}:7000"', "neighbor_port = 1",
                     f"mtu_bytes = {shape.mtu}", *port_settings]
        line.start_router(programs, edge + 1, space, line.edge_cores[edge], settings)
    for edge, space in enumerate(line.edges):
        line.wait_for_device(edge, "plantain0")
        # A border's route names the egress, as BGP's would.
        way = f"via 240.112.0.{2 - edge} onlink" if shape.bgp_routes else ""
        ip(space, "link set plantain0 up", f"route add {CUSTOMERS[1 - edge]} dev plantain0 {way}")
    line.settle()


def wireguard_go(line: Line, program: Path) -> None:
    line.moves_flows = True
    keys = [run("wg", "genkey") for _ in line.edges]
    for edge, space in enumerate(line.edges):
        name = f"wg{os.getpid()}-{edge}"
        socket = Path(f"/var/run/wireguard/{name}.sock")
        line.stack.callback(socket.unlink, missing_ok=True)
        # Tailscale's fork reads these.
        queues = [f"{setting}={line.workers[edge]}" for setting in ("WG_TUN_QUEUES", "WG_CONN_SOCKETS")]
        line.start(space, line.edge_cores[edge], "env", *queues, program, "--foreground", name)
        line.wait_for(str(socket), socket.exists)
        run("ip", "netns", "exec", space, "wg", "set", name, "listen-port", 51820,
            "private-key", line.write(name, keys[edge]),
            "peer", run("wg", "pubkey", text=keys[1 - edge]).strip(),
            "endpoint", f"{UNDERLAY[1 - edge]}:51820", "allowed-ips", CUSTOMERS[1 - edge])
        ip(space, f"link set {name} up mtu {line.customers_mtu} txqueuelen 8000",
           f"route add {CUSTOMERS[1 - edge]} dev {name}")


def vxlan(line: Line) -> None:
    """RPS moves each edge's work to the cores that a daemon would have."""
    for edge, space in enumerate(line.edges):
        ip(space, f"link add vxlan0 mtu {line.customers_mtu} type vxlan id 1 dstport 4790 "
                  f"local {UNDERLAY[edge]} remote {UNDERLAY[1 - edge]}",
           f"address add 172.16.0.{edge + 1}/24 dev vxlan0", "link set vxlan0 up",
           f"route add {CUSTOMERS[1 - edge]} via 172.16.0.{2 - edge}")
        for device in ("west", "east"):
            for queue in run("ip", "netns", "exec", space, "ls", f"/sys/class/net/{device}/queues").split():
                if queue.startswith("rx-"):
                    write_cores(space, f"{device}/queues/{queue}/rps_cpus", line.edge_cores[edge])
