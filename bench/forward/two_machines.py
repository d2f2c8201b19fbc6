#!/usr/bin/python3
"""Measures a transit router that is alone on its machine. Run both roles within a minute of each other.

The `edges` machine runs four edge routers and their customers; every packet crosses to the `transit`
machine and back. Each role prints one JSON object. UDP ports 21000 to 22002 must be open between them.
"""
import argparse
import json
import time
from pathlib import Path

from routers import Json, Network, customer, drive, running, share_out_prefixes
from rows import Bench, star
from run import BUILD

EDGES = 4


def watch_transit(network: Network, router: int, seconds: float) -> Json:
    """The router's own count of packets and CPU time, over the middle of the run."""
    def sample() -> tuple[float, int, int]:
        counters = network.ask(router, "counters")
        packets = sum(port["counters"]["packets_out"] for port in network.ask(router, "neighbors"))
        return time.monotonic(), packets, counters["cpu_ns"]["process"]

    deadline = time.monotonic() + 30
    while sample()[1] == 0 and time.monotonic() < deadline:
        time.sleep(0.05)
    time.sleep(1)
    before = sample()
    time.sleep(seconds - 1)
    elapsed, packets, cpu_ns = (late - early for early, late in zip(before, sample()))
    time.sleep(3)
    return {"mpps": packets / elapsed / 1e6, "router_cores": cpu_ns / elapsed / 1e9,
            "mpps_per_core": packets / cpu_ns * 1e3}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["transit", "edges"])
    parser.add_argument("transit_address", help="IPv4")
    parser.add_argument("edges_address", help="IPv4")
    parser.add_argument("secret_file", type=Path, help="the same 64 hexadecimal digits on both machines")
    parser.add_argument("--build", type=Path, default=BUILD)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--size", type=int, default=0, help="of each packet, from 64 bytes; default IMIX")
    arguments = parser.parse_args()

    # The link leaves the router half idle, and it must sleep for its CPU time to measure its work.
    daemon = arguments.build / "bin" / "plantaind"
    bench = Bench(arguments.build, daemon, arguments.seconds, {"batching": "never"})
    centre, edges, cpus = star(bench, 1, EDGES)
    centre.host = arguments.transit_address
    for edge in edges:
        edge.host = arguments.edges_address
    sites = share_out_prefixes(edges, 840)
    here = [centre] if arguments.role == "transit" else edges
    with running(bench.daemon, here, arguments.secret_file.read_text().strip(), EDGES + 1) as network:
        if arguments.role == "transit":
            result = watch_transit(network, centre.id, bench.seconds)
        else:
            time.sleep(1)  # Lets the other side see the network settled, too.
            customers = [customer(edge, edge, cpu) for edge, cpu in zip(edges, cpus)]
            result = drive(bench.load, customers, sites=sites, seconds=bench.seconds, size=arguments.size,
                           window_bytes=1 << 17)
            del result["router_cores"]
    print(json.dumps(result))


if __name__ == "__main__":
    main()
