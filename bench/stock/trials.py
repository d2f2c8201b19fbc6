"""What run.py measures. Each trial returns its figures, and leaves the network as it found it."""
import ipaddress
import itertools
import json
import random
import signal
import statistics
import time
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
from scipy.sparse import csr_matrix  # type: ignore[import]
from scipy.sparse.csgraph import maximum_flow  # type: ignore[import]

from model import Event, State
from stock_network import CARRIED, PLAIN, StockNetwork, link_address
from traffic import Stream, play

Figures = dict[str, Any]
Port = tuple[int, int]  # a link, and which end
SIGNALS = {"killed": signal.SIGKILL, "frozen": signal.SIGSTOP, "stopped": signal.SIGTERM}
SETTLING_S = 1.5  # for routers to plan all their paths after a change


def _bytes_sent(network: StockNetwork) -> Counter[Port]:
    sent: Counter[Port] = Counter()
    for space, ports in zip(network.wires.spaces, network.topology.ports):
        with space.entered():
            lines = Path("/proc/thread-self/net/dev").read_text().splitlines()
        rows = {row[0]: row for row in map(str.split, lines)}
        sent.update({(link, end): int(rows[f"e{link}:"][9]) for link, end in ports})
    return sent


def shares_of_links(network: StockNetwork, source: int, destination: int) -> dict[Port, float]:
    """Of a pair's traffic, by the interfaces' counters, less what the tunnels send anyway."""
    stream = Stream(network, CARRIED, source, destination, size=1300)
    start, first = time.monotonic(), _bytes_sent(network)
    play([stream], 6400, 0.2)
    took, second = time.monotonic() - start, _bytes_sent(network)
    time.sleep(max(0, start + 2 * took - time.monotonic()))
    third = _bytes_sent(network)
    all_bytes = len(stream.sent_at) * (stream.size + 120)  # with its headers and the tunnel's
    shares = {port: (2 * second[port] - first[port] - third[port]) / all_bytes for port in first}
    return {port: share for port, share in shares.items() if share > 0.03}


def spreads(network: StockNetwork, source: int, destination: int) -> bool:
    used = np.zeros((len(network.frrs),) * 2, dtype=np.int32)
    for link, end in shares_of_links(network, source, destination):
        ends = network.topology.links[link].ends
        used[ends[end], ends[1 - end]] += 1
    return bool(maximum_flow(csr_matrix(used), source, destination).flow_value >= 2)


def spreading(network: StockNetwork, plan: Figures, most: int, chance: random.Random) -> Figures:
    """Counts the pairs by what routers say, and tries a sample of those against the counters."""
    claimed, recrossing = [], 0
    for source in network.plantainds:
        for entry in network.show(source, "paths"):
            if entry["status"] == "found" and not entry["shared_risk_groups"]:
                claimed.append((source, entry["destination"]["id"] - 1))
            for path in entry["paths"]:
                crossed = [name for hop in path["hops"] for name in hop["stock_routers"]]
                recrossing += len(crossed) != len(set(crossed))
    tried = chance.sample(claimed, min(most, len(claimed)))
    return {"pairs": plan["upgraded_pairs"]["pairs"], "spreading": len(claimed),
            "planned": plan["spreading"]["pairs"],
            "planned_with_legacy": plan["spreading_with_legacy"]["pairs"],
            "tried": len(tried), "spread_by_counters": sum(spreads(network, *pair) for pair in tried),
            "paths_recrossing": recrossing}


def has_dead_end(network: StockNetwork, source: int, destination: int, link: int) -> bool:
    """Whether a path meets the cut at a box whose only ways on lead back through boxes that it has passed."""
    cut = set(network.topology.links[link].ends)
    sound = {(entry["router"]["id"], each["port"]): each["neighbor"]["id"]
             for entry in network.show(source, "database") for each in entry["links"]
             if all(network.ends_of(name) != cut for name in each["risk_groups"])}
    for path in network.show(source, "paths", str(destination + 1))["paths"]:
        hops = [(hop["router"]["id"], hop["port"]) for hop in path["hops"]]
        passed = [router for router, _ in itertools.takewhile(sound.__contains__, hops)]
        reached = [hops[len(passed)][0] if len(passed) < len(hops) else destination + 1]
        for router in reached:
            reached += {far for (near, _), far in sound.items() if near == router} - {*reached, *passed}
        if destination + 1 not in reached:
            return True
    return False


def cuts(network: StockNetwork, count: int, hold_s: float, pps: int, chance: random.Random) -> Figures:
    """Each cuts a link between stock routers that a pair's flows are using, and mends it under traffic."""
    topology, whole = network.topology, State(network.topology)
    rows: list[Figures] = []
    for _ in range(20 * count):
        if len(rows) == count:
            break
        source, destination = chance.sample(sorted(network.plantainds), 2)
        used = sorted({link for link, _ in shares_of_links(network, source, destination)
                       if network.plantainds.keys().isdisjoint(topology.links[link].ends)})
        if not used:
            continue
        both_ways = [(source, destination), (destination, source)]
        routed = [link for link in used
                  if whole.routes_over(Event(0, "link_cut", link), np.array(both_ways)).any()]
        link = chance.choice(routed if routed and len(rows) % 2 == 0 else used)
        carried = [Stream(network, CARRIED, *pair) for pair in both_ways]
        plain = [Stream(network, PLAIN, *pair) for pair in both_ways]
        is_dead_end = any(has_dead_end(network, *pair, link) for pair in both_ways)
        at = chance.uniform(0.2, 0.3)
        play(carried + plain, pps, at + hold_s + 1,
             [(at, lambda: network.set_cut(link, True)), (at + hold_s, lambda: network.set_cut(link, False))])
        delays = [[1000 * delay for delay in stream.delays.values()] for stream in carried]
        late_ms = max(max(each) - statistics.median(each[:pps // 10]) for each in delays)
        rows.append({"pair": [topology.names[router] for router in (source, destination)],
                     "link": [topology.names[router] for router in topology.links[link].ends],
                     "dead_end": is_dead_end,
                     "lost": sum(map(Stream.lost, carried)), "plain_lost": sum(map(Stream.lost, plain)),
                     "duplicated": sum(stream.duplicated for stream in carried),
                     "sent": sum(len(stream.sent_at) for stream in carried),
                     "delay_ms": round(max(itertools.chain(*delays)), 1),
                     "late_ms": round(late_ms, 1)})
        print(json.dumps(rows[-1]), flush=True)
        network.await_tunnels()
        time.sleep(SETTLING_S)
    late = [row["late_ms"] for row in rows] or [0]
    return {"cuts": len(rows), **{key: sum(row[key] for row in rows)
                                  for key in ("sent", "lost", "duplicated", "plain_lost")},
            "dead_ends": sum(row["dead_end"] for row in rows),
            "lost_at_dead_ends": sum(row["lost"] for row in rows if row["dead_end"]),
            "worst_delay_ms": max((row["delay_ms"] for row in rows), default=0),
            "median_late_ms": round(statistics.median(late), 1), "worst_late_ms": max(late),
            "cuts_that_lost": sum(row["lost"] > 0 for row in rows),
            "cuts_over_80_ms_late": sum(each > 80 for each in late)}


def wrong_risk_groups(network: StockNetwork) -> int:
    """The tunnels whose flooded groups are not the links that the kernels' own routes take, both ways."""
    topology = network.topology
    tables = [{ipaddress.ip_network(route["dst"]):
               [int(hop["dev"][1:]) for hop in route.get("nexthops", [route])]
               for route in json.loads(network.run_in(router, "ip -j route show root 10.128.0.0/9"))}
              for router in range(len(network.frrs))]
    ports = {link_address(link, end): (link, end) for link, end in itertools.chain(*topology.ports)}

    def crossed(source: str, destination: str) -> set[frozenset[int]]:
        (link, end), subnet = ports[source], ipaddress.ip_network(f"{destination}/31", strict=False)
        hops, pending = set(), [(topology.links[link].ends[end], link)]
        while pending:
            router, link = pending.pop()
            far = sum(topology.links[link].ends) - router
            if (router, far) not in hops and far not in network.plantainds:
                pending += [(far, onward) for onward in tables[far][subnet]]
            hops.add((router, far))
        return {frozenset(hop) for hop in hops}

    flooded = {(entry["router"]["id"] - 1, link["port"]):
               set(map(network.ends_of, link["risk_groups"]))
               for entry in network.show(min(network.plantainds), "database") for link in entry["links"]}
    return sum(flooded.get((router, tunnel["port"])) != crossed(*ends) | crossed(*reversed(ends))
               for router in network.plantainds for tunnel in network.show(router, "igp")["tunnels"]
               for ends in [(tunnel["local_address"], tunnel["neighbor_address"])])


def relabelling(network: StockNetwork, quiet_s: float) -> Figures:
    """Makes the busiest link between stock routers dear, and times one router's groups from its database."""
    topology, observer = network.topology, min(network.plantainds)
    wrong = wrong_risk_groups(network)
    busiest = [link for (link, _), _ in _bytes_sent(network).most_common()
               if network.plantainds.keys().isdisjoint(topology.links[link].ends)]
    if not busiest:
        return {"wrong_risk_groups": wrong}
    link, lags = topology.links[busiest[0]], []

    def look() -> list[object]:
        return [network.frrs[observer].database_version(),
                [(each["port"], each["risk_groups"]) for entry in network.show(observer, "database")
                 for each in entry["links"] if each["condition"] != "drained"]]

    for costs in (60000, 60000), link.costs:
        seen, changed_at = look(), [0.0, 0.0]
        for router, cost in zip(link.ends, costs):
            network.frrs[router].set_cost(f"e{busiest[0]}", cost)
        while not changed_at[0] or time.monotonic() < max(changed_at) + quiet_s:
            time.sleep(0.02)
            before, seen = seen, look()
            changed_at = [at if old == new else time.monotonic()
                          for old, new, at in zip(before, seen, changed_at)]
        lags.append(max(0, round(1000 * (changed_at[1] - changed_at[0]))))
        network.await_tunnels()
        wrong += wrong_risk_groups(network)
    return {"wrong_risk_groups": wrong, "relabelled_ms": max(lags)}


def outage_at_signal(network: StockNetwork, pair: tuple[int, int], victim: int,
                     number: signal.Signals) -> int:
    process = network.plantainds[victim]
    streams = [Stream(network, CARRIED, *pair), Stream(network, CARRIED, pair[1], pair[0])]
    (began,) = play(streams, 500, 1.5, [(0.1, lambda: process.send_signal(number))])
    if number == signal.SIGSTOP:
        process.send_signal(signal.SIGCONT)
    else:
        process.wait()
        network.start_plantaind(victim)
    return max(stream.outage_ms(began) for stream in streams)


def failures(network: StockNetwork, rounds: int, chance: random.Random) -> Figures:
    """The victim is the ingress of one stream and the egress of the other. FRR's restart costs plain traffic
    too, so its figure is how much longer carried traffic was lost."""
    worst: dict[str, int] = {}

    def note(name: str, outage_ms: int) -> None:
        worst[name] = max(worst.get(name, 0), outage_ms)
        network.await_tunnels()
        time.sleep(SETTLING_S)

    for _ in range(rounds):
        victim, other = chance.sample(sorted(network.plantainds), 2)
        for name, number in SIGNALS.items():
            note(f"{name}_ms", outage_at_signal(network, (victim, other), victim, number))
    if rounds:
        def restart() -> None:
            network.frrs[victim].stop(signal.SIGTERM)
            network.frrs[victim].start()
        streams = [Stream(network, kind, *pair) for kind in (CARRIED, PLAIN)
                   for pair in ((victim, other), (other, victim))]
        (began,) = play(streams, 100, 45, [(0.1, lambda: network.wires.pool.submit(restart))])
        outages = [stream.outage_ms(began) for stream in streams]
        network.await_igp()
        note("frr_restart_plain_ms", max(outages[2:]))
        note("frr_restart_extra_ms", max(outages[0] - outages[2], outages[1] - outages[3]))
    return worst


def idling(network: StockNetwork, seconds: float) -> Figures:
    def cpu_seconds() -> list[float]:
        return [time.clock_gettime(~process.pid << 3 | 2) for process in network.plantainds.values()]
    before = cpu_seconds()
    time.sleep(seconds)
    percent = [100 * (after - earlier) / seconds for earlier, after in zip(before, cpu_seconds())]
    ports = [len(network.show(router, "igp")["tunnels"]) for router in network.plantainds]
    return {"mean_ports": round(statistics.mean(ports), 1), "most_ports": max(ports),
            "mean_idle_percent": round(statistics.mean(percent), 2),
            "most_idle_percent": round(max(percent), 2)}
