"""The measurements. Each needs a line of some shape, and returns its figures by name."""
import math
import time
from collections.abc import Callable
from functools import partial

from edge_line import SERVER, SERVER_IN_TUNNEL, Line, Shape

Figures = dict[str, float]
EXPEDITED = 46
IMIX = 0
MOST_LOST = 0.001
WIDEST_RATIO = 256  # Of what the client can send to what is carried.
HALVINGS = 7  # Of its logarithm, which finds a rate to 5%.
UDP_CORES = 4  # A socket costs more for each packet than a router does.


def tcp(line: Line, seconds: float, streams: int = 32, dscp: int = 0, address: str = SERVER) -> Figures:
    results, busy = line.fill(seconds, "--tcp", streams, "--echoes", dscp, address=address)
    echoes = results[f"echoes_{dscp}"]
    return results["tcp"] | {"gbit_s_per_core": results["tcp"]["gbit_s"] / busy, "p50_ms": echoes["p50_ms"],
                             "p99_ms": echoes["p99_ms"], "echoes_lost": echoes["lost"]}


def flows(line: Line, seconds: float, size: int, is_one_pair: bool = False) -> Figures:
    """A `window_full` near 0 means that the load, and not a router, may be the limit."""
    under_way = min(1024 * max(line.workers), 1700 * line.workers[0])  # The ingress's queues can hold them.
    return line.fill(seconds, "--flows", size, "--under-way", under_way, *["--one-pair"] * is_one_pair,
                     *["--sinks-by-flow"] * line.moves_flows)[0]["flows"]


def udp(line: Line, seconds: float, size: int, burst: int = 1) -> Figures:
    """The highest rate of which 99.9% arrives in order and within 50 ms."""
    seconds /= 4

    def offer(rate: float) -> Figures:
        result = line.send(seconds, "--udp", size, "--burst", burst, "--rate", rate, cores=UDP_CORES)["udp"]
        if result["in_time"] < result["sent"]:
            time.sleep(0.1)
            line.wait_for_a_way()
        return result

    most = offer(0)["sent"] / seconds
    best, low, high = 0.0, most / WIDEST_RATIO, most
    for _ in range(HALVINGS):
        rate = math.sqrt(low * high)
        result = offer(rate)
        if result["in_time"] >= (1 - MOST_LOST) * result["sent"]:
            best, low = max(best, result["in_time"] / seconds), rate
        else:
            high = rate
    return {"kpps": best / 1000, "clients_limit_kpps": most / 1000}


FIBRE = Shape(fibre_ms=20)
FULL_TABLE = Shape(bgp_routes=1_000_000)
ROWS: dict[str, tuple[Shape, Callable[[Line, float], Figures]]] = {
    "tcp1": (Shape(), partial(tcp, streams=1)),
    "tcp": (Shape(), tcp),
    "tunnel-tcp": (Shape(), partial(tcp, address=SERVER_IN_TUNNEL)),
    "voice": (Shape(), partial(tcp, dscp=EXPEDITED)),
    "bursts": (Shape(), partial(udp, size=1400, burst=32)),
    "small": (Shape(), partial(flows, size=64)),
    "imix": (Shape(), partial(flows, size=IMIX)),
    "tunnel-imix": (Shape(), partial(flows, size=IMIX, is_one_pair=True)),
    "small-sockets": (Shape(), partial(udp, size=64)),
    "card": (Shape(is_card=True), tcp),
    "jumbo": (Shape(mtu=9000), tcp),
    "fibre": (FIBRE, tcp),
    "fibre4": (FIBRE, partial(tcp, streams=4)),
    "bgp-tcp": (FULL_TABLE, tcp),
    "bgp-small": (FULL_TABLE, partial(flows, size=64)),
}
# The steps between the ids of the hub's neighbours.
HUB_ROWS = {"hub": 1, "hub-alike-ids": 16}
