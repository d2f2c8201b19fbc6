"""The measurements. Each needs a line of some shape, and returns its figures by name."""
import math
import time
from collections.abc import Callable
from functools import partial

from edge_line import Line, Shape

Figures = dict[str, float]
EXPEDITED = 46
IMIX = 0
MOST_LOST = 0.001
WIDEST_RATIO = 256  # Of what the client can send to what is carried.
HALVINGS = 7  # Of its logarithm, which finds a rate to 5%.
UDP_CORES = 4  # A socket costs more for each packet than a router does.


def tcp(line: Line, seconds: float, streams: int = 16, dscp: int = 0) -> Figures:
    results = line.send(seconds, "--tcp", streams, "--echoes", dscp, cores=line.shape.egress_workers)
    echoes = results[f"echoes_{dscp}"]
    return {"gbit_s": results["tcp"]["gbit_s"], "retransmissions": results["tcp"]["retransmissions"],
            "p50_ms": echoes["p50_ms"], "p99_ms": echoes["p99_ms"], "echoes_lost": echoes["lost"]}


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


FOUR_WORKERS = Shape(egress_workers=4)
FULL_TABLE = Shape(bgp_routes=1_000_000)
ROWS: dict[str, tuple[Shape, Callable[[Line, float], Figures]]] = {
    "tcp1": (Shape(), partial(tcp, streams=1)),
    "tcp16": (Shape(), tcp),
    "voice": (Shape(), partial(tcp, dscp=EXPEDITED)),
    "bursts": (Shape(), partial(udp, size=1400, burst=32)),
    "small": (Shape(), partial(udp, size=64)),
    "imix": (Shape(), partial(udp, size=IMIX)),
    "card": (Shape(is_card=True), tcp),
    "jumbo": (Shape(mtu=9000), tcp),
    "four-workers-tcp16": (FOUR_WORKERS, tcp),
    "four-workers-imix": (FOUR_WORKERS, partial(udp, size=IMIX)),
    "bgp-tcp16": (FULL_TABLE, tcp),
    "bgp-small": (FULL_TABLE, partial(udp, size=64)),
}
