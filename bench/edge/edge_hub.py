"""One router in transit among neighbours of one worker each, on the loopback of a network namespace."""
import math
import time
from contextlib import ExitStack
from pathlib import Path

from edge_line import Rig

FIRST_ACCESS_PORT = 30_000  # Both as in hub_flows.cpp.
FIRST_CUSTOMERS_PORT = 30_100
HUB = 1000
UNDER_WAY = 6000  # For each of the hub's workers.


def listen_address(router: int) -> str:
    return f"127.0.0.1:{10_000 + 10 * router}"


def port(number: int, neighbor: int, its_number: int) -> list[str]:
    return ["[[port]]", f"number = {number}", f'neighbor = "{listen_address(neighbor)}"',
            f"neighbor_port = {its_number}"]


class Hub(Rig):
    def __init__(self, stack: ExitStack, cores: list[int], tools: Path, workers: int, id_step: int) -> None:
        """A neighbour pays over twice what the hub does for a packet, and two need a core of the load."""
        super().__init__(stack, cores, tools)
        self.space, self.workers = self.make_space(), workers
        self.ids = [1 + id_step * index for index in range(min(2 + 3 * workers, 16))]
        self.hub_cores, self.neighbor_cores = self.take_cores(workers), self.take_cores(len(self.ids))
        self.load_cores = self.take_cores(math.ceil(len(self.ids) / 2))

    def start_routers(self, programs: Path, port_settings: list[str]) -> None:
        ports = [line for number, router in enumerate(self.ids, 1)
                 for line in port(number, router, 1) + port_settings]
        # The hub sleeps when it has nothing to do, so that its CPU time is its work.
        self.start_router(programs, HUB, self.space, self.hub_cores,
                          [f'listen = "{listen_address(HUB)}"', 'batching = "never"', *ports])
        for index, (router, core) in enumerate(zip(self.ids, self.neighbor_cores)):
            self.start_router(programs, router, self.space, [core], [
                f'listen = "{listen_address(router)}"', 'batching = "poll"',
                f'prefixes = ["10.{index + 1}.0.0/16"]', "access.bundle = true",
                f'access.listen = "127.0.0.1:{FIRST_ACCESS_PORT + index}"',
                f'access.peer = "127.0.0.1:{FIRST_CUSTOMERS_PORT + index}"',
                *port(1, HUB, index + 1), *port_settings])
        self.settle()
        time.sleep(0.3)  # Links learn their round trips.

    def measure(self, seconds: float) -> dict[str, float]:
        results, busy = self.run_load(
            self.hub_cores, seconds, "--client", self.space, "--client-cores", *self.load_cores,
            "--hub", len(self.ids), "--under-way", UNDER_WAY * self.workers)
        return results["flows"] | {"cores": busy, "kpps_per_core": results["flows"]["kpps"] / busy}
