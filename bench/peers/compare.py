#!/usr/bin/python3
"""Plays lab scenarios on FRR, BIRD or Plantain in namespaces, and prints one JSON summary. Needs root."""
import argparse
import json
import resource
import signal
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

from instruments import CORES, NOT_SENT, Relay, probing, sleep_until
from model import LINK_EVENTS, Event, Scenario, State, Topology
from network import Network
from outage import attribute, disruptions_ms, lost_counts, pauses_ms, recovery_ms
from stacks import STACKS, Router, Settings

FLOWS_PER_PAIR = 64
PAIRS_PER_STREAM = 4  # with a TCP stream for every pair, the relay falls behind
SWEEP_PPS = 60_000
COLD_START_SAMPLE, SAMPLE_INTERVAL_S = 2000, 0.25
COLD_START_LIMIT_S = 90
IDLE_S = 5
Summary = dict[str, Any]


def by_kind(figures: Iterable[tuple[Event, float]]) -> dict[str, list[int]]:
    kinds: dict[str, list[int]] = defaultdict(list)
    for event, figure in figures:
        kinds[event.kind].append(round(figure))
    return kinds


class Testbed:
    def __init__(self, topology: Topology, stack: type[Router], folder: Path, settings: Settings) -> None:
        self.tools, self.state = settings.tools, State(topology)
        self.network = Network(topology, stack.port_address)
        self.relay = Relay(self.tools, self.network)
        self.routers = [stack(number, self.network, folder / str(number), settings)
                        for number in range(len(topology.names))]
        self._commands: list[Future[None]] = []

    def close(self) -> None:
        self.network.pool.shutdown(cancel_futures=True)
        for router in self.routers:
            router.signal(signal.SIGKILL)
        for router in self.routers:
            router.kill()

    def cold_start(self) -> float:
        """Seconds from the first launch until all pairs deliver.

        A sweep of all pairs would slow the start, so a sample sets the time and a sweep then confirms it.
        """
        pairs = self.state.topology.all_pairs()
        sample = pairs[::len(pairs) // COLD_START_SAMPLE + 1]
        with probing(self.tools, self.network, sample, 1, SAMPLE_INTERVAL_S, COLD_START_LIMIT_S) as probes:
            sleep_until(launched := probes.start)
            self.network.in_each_router(lambda router: self.routers[router].start(self.state))
            self.network.in_each_router(lambda router: self.routers[router].favour_bfd())
            converged = probes.first_clean_round()
        interval = max(SAMPLE_INTERVAL_S, len(pairs) / SWEEP_PPS)
        with probing(self.tools, self.network, pairs, 1, interval, COLD_START_LIMIT_S) as probes:
            if (swept := probes.first_clean_round()) > probes.start:
                converged = swept
        return round(converged - launched, 1)

    def idle(self, scenario: Scenario) -> Summary:
        time.sleep(IDLE_S)
        with probing(self.tools, self.network, scenario.pairs, FLOWS_PER_PAIR, scenario.interval,
                     IDLE_S) as probes:
            start, cpu = time.monotonic(), self._cpu_seconds()
            sleep_until(probes.start + IDLE_S + 0.2)
            return {"cores": round((self._cpu_seconds() - cpu) / (time.monotonic() - start), 2),
                    "lost": int(probes.lost().sum()), "pss_mib": self.pss_mib()}

    def pss_mib(self) -> float:
        return round(sum(router.pss_kib() for router in self.routers) / 1024 / len(self.routers), 1)

    def play(self, scenario: Scenario, idle_cores: float) -> Summary:
        initial, loops, adjacencies = self.state, self.network.loop_counts(), self._adjacencies_lost()
        self.relay.take_tally()
        with probing(self.tools, self.network, scenario.pairs, FLOWS_PER_PAIR, scenario.interval,
                     scenario.duration) as probes:
            start, cpu = time.monotonic(), self._cpu_seconds()
            events = [self._play_event(event, probes.start) for event in scenario.events]
            sleep_until(probes.start + scenario.duration + 0.2)
            cpu = self._cpu_seconds() - cpu - idle_cores * (time.monotonic() - start)
        while self._commands:
            self._commands.pop().result()
        losses = attribute(probes.lost(), scenario.interval, scenario.pairs, events, initial)
        lost_time: dict[str, int] = defaultdict(int)
        for outage in losses.outages:
            lost_time[outage.event.kind] = max(lost_time[outage.event.kind], round(outage.lost_ms))
        by_event = {"outage_ms": by_kind((outage.event, outage.span_ms) for outage in losses.outages)}
        if scenario.has_one_fault_at_a_time():
            played = (scenario.interval, scenario.pairs, events, initial)
            by_event["disruption_ms"] = by_kind(disruptions_ms(probes.delays_ms(), FLOWS_PER_PAIR, *played))
            by_event["lost_by_event"] = by_kind(lost_counts(probes.lost(), *played))
        return {**by_event, "most_lost_ms": lost_time, "changes": len(events),
                "probes": probes.fates.size, "not_sent": int((probes.fates == NOT_SENT).sum()),
                "lost": int(losses.counted.sum()), "unexplained": losses.unexplained,
                **(self.network.loop_counts() - loops),
                "adjacencies_lost": self._adjacencies_lost() - adjacencies,
                "cpu_ms_per_change": round(cpu * 1e3 / len(events)),
                "recovery_ms": round(recovery_ms(losses, scenario.interval, events[-1].at)),
                "relay": self.relay.take_tally()}

    def play_under_tcp(self, scenario: Scenario) -> Summary:
        initial, pairs = self.state, scenario.pairs[::PAIRS_PER_STREAM]
        self.relay.take_tally()
        with probing(self.tools, self.network, pairs, 1, scenario.interval, scenario.duration,
                     tcp=True) as probes:
            events = [self._play_event(event, probes.start) for event in scenario.events]
            sleep_until(probes.start + scenario.duration + 1)
        pauses = pauses_ms(probes.delays_ms(), scenario.interval, pairs, events, initial)
        return {"tcp_pause_ms": by_kind(pauses), "relay": self.relay.take_tally()}

    def _play_event(self, event: Event, start: float) -> Event:
        """Returns the event with the time at which it really began."""
        sleep_until(start + event.at)
        played = replace(event, at=time.monotonic() - start)
        self.state = self.state.after(event)
        if event.kind == "cost":
            for end, number in enumerate(self.state.topology.links[event.subject].ends):
                router = self.routers[number]
                self._command(router, partial(router.set_cost, event.subject, end, self.state))
        elif event.kind in LINK_EVENTS:
            self.network.update_link(event.subject, self.state)
        else:
            self._play_router_event(event)
        return played

    def _play_router_event(self, event: Event) -> None:
        router = self.routers[event.subject]
        if event.kind in ("pause", "resume"):
            router.signal(signal.SIGSTOP if event.kind == "pause" else signal.SIGCONT)
        # The kernel would go on forwarding for a stopped router, so its links fall silent with it.
        for link, _ in router.ports:
            self.network.update_link(link, self.state)
        if event.kind == "crash":
            self._command(router, router.kill)
        elif event.kind == "restart":
            self._command(router, partial(router.restart, self.state))

    def _command(self, router: Router, action: Callable[[], None]) -> None:
        """Off the main thread, so that a busy daemon does not delay the next event."""
        def run() -> None:
            with router.lock:
                action()
        self._commands.append(self.network.pool.submit(run))

    def _cpu_seconds(self) -> float:
        return sum(router.cpu_seconds() for router in self.routers)

    def _adjacencies_lost(self) -> int:
        return sum(router.adjacencies_lost() for router in self.routers)


def measure(testbed: Testbed, scenarios: list[Scenario], tcp: bool) -> Summary:
    summary: Summary = {"cold_start_s": testbed.cold_start(), "idle": testbed.idle(scenarios[0])}
    for scenario in scenarios:
        print(f"playing {scenario.name}", file=sys.stderr)
        summary[scenario.name] = (testbed.play_under_tcp(scenario) if tcp
                                  else testbed.play(scenario, summary["idle"]["cores"]))
    return summary | {"pss_mib": testbed.pss_mib()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stack", choices=STACKS)
    parser.add_argument("scenarios", type=Path, nargs="+", help="played in turn, on one running network")
    parser.add_argument("--tools", type=Path, default=Path("build/peers"), help="the built 'peers' target")
    parser.add_argument("--bfd-ms", type=int, default=50, help="BFD interval")
    parser.add_argument("--bfd-misses", type=int, default=3, help="so many in a row fail a link")
    parser.add_argument("--bin", type=Path, default=Path("build/bin"), help="where Plantain's programs are")
    parser.add_argument("--fast-reroute", action="store_true", help="turn it on in every Plantain router")
    parser.add_argument("--tcp", action="store_true", help="time the pauses of TCP streams instead")
    parser.add_argument("--label", help="in place of the stack's name in the summary")
    parser.add_argument("--spf-throttle", default="0 50 1000", help="FRR's 'timers throttle spf'")
    options = parser.parse_args()
    scenarios = [Scenario(path) for path in options.scenarios]
    if len({scenario.topology.path for scenario in scenarios}) > 1:
        parser.error("the scenarios must share one topology")
    settings = Settings(options.tools.resolve(), options.bfd_ms, options.bfd_misses, options.spf_throttle,
                        options.bin.resolve(), options.fast_reroute)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="peers-") as folder:
        Path(folder).chmod(0o755)  # FRR drops root
        testbed = Testbed(scenarios[0].topology, STACKS[options.stack], Path(folder), settings)
        try:
            summary = {"stack": options.label or options.stack, "cores": CORES, "bfd_ms": options.bfd_ms,
                       "bfd_misses": options.bfd_misses} | measure(testbed, scenarios, options.tcp)
            print(json.dumps(summary, separators=(",", ":")), flush=True)
        finally:
            testbed.close()


if __name__ == "__main__":
    main()
