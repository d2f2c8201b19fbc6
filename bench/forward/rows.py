"""The measurements. Each returns its figures by name."""
import itertools
import json
import os
import socket
import statistics
import struct
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import kernel
from routers import (Json, Network, Router, child, connect, customer, drive, pinned, running,
                     share_out_prefixes)

IMIX = 0
ETH_P_IP = 0x800
SO_TIMESTAMPNS = 35
MAX_LOSS = 0.0001
Figures = dict[str, float]


@dataclass
class Bench:
    build: Path
    daemon: Path
    seconds: float
    options: dict[str, Any]  # For the configuration of the routers under test.
    polling_edges: bool = True
    encrypt: bool = False
    cpus: list[int] = field(default_factory=lambda: sorted(os.sched_getaffinity(0)))

    @property
    def load(self) -> Path:
        return self.build / "bench" / "forward-load"

    def allot(self, reserved: int) -> tuple[list[int], Callable[[], int]]:
        """Cores for the router under test alone, and a supply of the others, which repeats if it must."""
        others = itertools.cycle(self.cpus[reserved:] or self.cpus)
        return self.cpus[:reserved], lambda: next(others)

    def router(self, number: int, cpus: list[int], **options: Any) -> Router:
        return Router(number, cpus, options={**options, **self.options}, encrypt=self.encrypt)


def star(bench: Bench, workers: int, arms: int, **options: Any) -> tuple[Router, list[Router], list[int]]:
    """The router under test, the edge routers round it, and a core for each edge's customer."""
    own, other = bench.allot(workers)
    is_roomy = len(bench.cpus) >= workers + 2 * arms
    # Where the load cannot keep it busy, it must sleep, or its CPU time would not measure its work.
    centre = bench.router(100, own, **options, **({} if is_roomy else {"batching": "never"}))
    # With cores to spare the edges poll. Like a wire, they then cost the sender nothing to wake.
    batching = "poll" if bench.polling_edges and is_roomy else "never"
    shared = {**options, "batching": batching, "timers": bench.options.get("timers", {})}
    edges = [Router(n + 1, [other()], options=shared) for n in range(arms)]
    for edge in edges:
        edge.open_access_port()
        connect(centre, edge)
    return centre, edges, [other() for _ in edges]


def checked_rate(bench: Bench, network: Network, tested: Router, ingress: Router, **job: Any) -> Json:
    result = drive(bench.load, seconds=bench.seconds, router_pid=network.processes[tested.id].pid, **job)
    data = network.ask(ingress.id, "counters")["data"]
    if result["loss"] >= MAX_LOSS or result["reordered"] or data["stamped"] != data["admitted"]:
        raise RuntimeError(f"packets were lost, reordered or not stamped: {result} {data}")
    return result


def transit_rate(bench: Bench, size: int = IMIX, workers: int = 1, arms: int = 8, **options: Any) -> Json:
    centre, edges, cpus = star(bench, workers, arms, **options)
    sites = share_out_prefixes(edges, 840)
    with running(bench.daemon, [centre, *edges]) as network:
        customers = [customer(edge, edge, cpu) for edge, cpu in zip(edges, cpus)]
        return checked_rate(bench, network, centre, edges[0], customers=customers, sites=sites, size=size,
                            buffers=workers)


def per_core(name: str, result: Json) -> Figures:
    """Per second of the router's CPU time. On a small machine the load cannot keep its core busy."""
    busy = result["router_cores"]
    return {f"{name}_mpps_per_core": result["mpps"] / busy, f"{name}_busy": busy}


def kernel_imix(bench: Bench) -> Figures:
    rate = kernel.forwarding_mpps(bench.build / "bench" / "kernel-load", bench.cpus[0], IMIX, bench.seconds)
    return {"kernel_imix_mpps_per_core": rate}


def four_cores(bench: Bench) -> Figures:
    if len(bench.cpus) < 16:
        print("four-cores: skipped, since the load needs a machine of 16 cores or more")
        return {}
    one, four = (transit_rate(bench, workers=workers, arms=12) for workers in (1, 4))
    return {"four_cores_mpps": four["mpps"], "four_cores_speedup": four["mpps"] / one["mpps"],
            "four_cores_busy": four["router_cores"] / 4}


def ingress(bench: Bench) -> Figures:
    centre, edges, cpus = star(bench, 1, 8)
    centre.open_access_port()
    sites = share_out_prefixes([centre, *edges], 100_000)
    with running(bench.daemon, [centre, *edges]) as network:
        customers = [customer(centre, edge, cpu) for edge, cpu in zip(edges, cpus)]
        result = checked_rate(bench, network, centre, centre, customers=customers, sites=sites)
    return per_core("ingress", result)


def egress(bench: Bench) -> Figures:
    centre, (edge,), (cpu,) = star(bench, 1, 1)
    centre.open_access_port()
    sites = share_out_prefixes([centre, edge], 840)
    with running(bench.daemon, [centre, edge]) as network:
        customers = [customer(edge, centre, cpu)]
        result = checked_rate(bench, network, centre, edge, customers=customers, sites=sites)
    return per_core("egress", result)


def line(bench: Bench, length: int) -> tuple[list[Router], Callable[[], int]]:
    _, cpu = bench.allot(0)
    routers = [bench.router(n + 1, [cpu()]) for n in range(length)]
    for a, b in itertools.pairwise(routers):
        connect(a, b)
    return routers, cpu


def hop_delays(capture: socket.socket, port: int, load: "Future[Json]") -> list[float]:
    """Microseconds from each datagram to `port` until the next one from it, by the kernel's timestamps."""
    delays, arrived = [], None
    while not load.done():
        time.sleep(0.01)
        with suppress(BlockingIOError):
            while True:
                packet, ((_, _, stamp),), _, _ = capture.recvmsg(28, 64, socket.MSG_DONTWAIT)
                seconds, nanoseconds = struct.unpack("qq", stamp)
                source, destination = struct.unpack_from("!HH", packet, 20)
                if destination == port:
                    arrived = seconds * 10**9 + nanoseconds
                elif source == port and arrived:
                    delays.append((seconds * 10**9 + nanoseconds - arrived) / 1000)
                    arrived = None
    return delays


def delay(bench: Bench, name: str, **options: Any) -> Figures:
    """Across the middle one of three routers, at 1,000 packets a second."""
    (first, middle, last), cpu = line(bench, 3)
    middle.options.update(options)
    first.open_access_port()
    last.open_access_port()
    sites = share_out_prefixes([first, last], 840)
    customers = [customer(end, end, cpu()) for end in (first, last)]
    with (running(bench.daemon, [first, middle, last]) as network, ThreadPoolExecutor() as threads,
          socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP)) as capture):
        capture.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        load = threads.submit(drive, bench.load, customers, sites=sites, seconds=bench.seconds, trickle=True,
                              router_pid=network.processes[middle.id].pid)
        percentiles = statistics.quantiles(hop_delays(capture, middle.data_port, load), n=100)
    return {f"{name}_p50_us": percentiles[49], f"{name}_p99_us": percentiles[98],
            f"{name}_busy": load.result()["router_cores"]}


def attach_host(stack: ExitStack, device: str, address: str) -> list[str]:
    """Moves a TUN device to a new network namespace. Returns the words that run a command there."""
    holder = stack.enter_context(child(["unshare", "--net", "sh", "-c", "echo; exec sleep 3600"],
                                       stdout=subprocess.PIPE))
    assert holder.stdout
    holder.stdout.readline()
    kernel.ip([f"link set {device} netns {holder.pid}"])
    enter = ["nsenter", "--target", str(holder.pid), "--net"]
    subprocess.run([*enter, "ip", "address", "add", address, "dev", device], check=True)
    subprocess.run([*enter, "ip", "link", "set", device, "up"], check=True)
    return enter


def tcp(bench: Bench) -> Figures:
    """One iperf3 stream between TUN devices, across six routers."""
    if not os.access("/dev/net/tun", os.R_OK | os.W_OK):
        print("tcp: skipped, since /dev/net/tun cannot be opened")
        return {}
    routers, cpu = line(bench, 6)
    for n, end in ((1, routers[0]), (2, routers[-1])):
        end.access, end.prefixes = {"tun": f"host{n}"}, [f"172.16.{n}.0/24"]
    with running(bench.daemon, routers), ExitStack() as stack:
        client, server = (attach_host(stack, f"host{n}", f"172.16.{n}.1/16") for n in (1, 2))
        stack.enter_context(child(pinned([cpu()], *server, "iperf3", "--server"), stdout=subprocess.DEVNULL))
        while not subprocess.check_output([*server, "ss", "--no-header", "--listening", "--tcp"]):
            time.sleep(0.05)
        # A device is down while it is moved, so its prefix was withdrawn.
        subprocess.check_output([*client, "sh", "-c", "for _ in $(seq 50); do "
                                 "ping -c1 -W1 172.16.2.1 && exit; sleep 0.1; done; exit 1"])
        command = [*client, "iperf3", "--client", "172.16.2.1", "--json", "--time", str(round(bench.seconds))]
        report = json.loads(subprocess.check_output(pinned([cpu()], *command)))
    if "error" in report:
        raise RuntimeError(f"iperf3: {report['error']}")
    totals = report["end"]
    return {"tcp_gbit_s": totals["sum_received"]["bits_per_second"] / 1e9,
            "tcp_retransmits": totals["sum_sent"]["retransmits"]}


ROWS: dict[str, Callable[[Bench], Figures]] = {
    "imix": lambda bench: per_core("imix", transit_rate(bench)),
    "kernel": kernel_imix,
    "no-gro": lambda bench: per_core("no_gro", transit_rate(bench, udp_gro=False)),
    "small": lambda bench: per_core("small", transit_rate(bench, size=64)),
    "ingress": ingress,
    "egress": egress,
    "four-cores": four_cores,
    "tcp": tcp,
    "delay": lambda bench: delay(bench, "hop"),
    "sleeping-delay": lambda bench: delay(bench, "sleeping_hop", batching="never"),
}
