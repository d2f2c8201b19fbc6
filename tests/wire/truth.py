"""What the network is, from its configuration, and what was done to it. No router is asked."""
import heapq
import ipaddress
import tomllib
from bisect import bisect_right
from dataclasses import dataclass, replace
from functools import cache, cached_property, reduce
from itertools import accumulate

DRAINED_COST, LOSSY_COST = 1 << 40, 1 << 50  # rule T2
AHEAD_OF_STALL_S, ROUTES_RETURN_S = 0.15, 1
SERVICES, COVER = bytes((198, 18)), 0  # service n is 198.18.n.0/24, and the /16 covers them all


def endpoint(text):
    host, port = text.rsplit(":", 1)
    return ipaddress.ip_address(host.strip("[]")).packed, int(port)


class Network:
    """Routers are ids, and hosts places in the host list. A link's direction is its sending `end`:
    (router, port)."""
    sending_lag_s = 0  # the lab holds each datagram for its link's delay, before the capture sees it
    is_in_lab = False  # the lab acts at the planned time, however late the witness is

    def __init__(self, configs, secrets, hosts):
        self.configs, self.secrets, self.hosts = {config["id"]: config for config in configs}, secrets, hosts
        self.ids = {config["name"]: router for router, config in self.configs.items()}
        self.listen = {router: endpoint(config["listen"]) for router, config in self.configs.items()}
        self.host = {router: hosts.index(config["listen"].split(":")[0]) if len(hosts) > 1 else 0
                     for router, config in self.configs.items()}
        self.ip_version = ipaddress.ip_address(min(self.listen.values())[0]).version
        at = {address: router for router, address in self.listen.items()}
        ports = [((router, port["number"]), port) for router, config in self.configs.items()
                 for port in config["port"]]
        self.far_end = {end: (at[endpoint(port["neighbor"])], port["neighbor_port"]) for end, port in ports}
        self.costs = {end: port.get("cost", 1) for end, port in ports}
        self.mtus = {end: port.get("mtu_bytes", 1500) for end, port in ports}
        self.ends = {router: sorted(end for end in self.far_end if end[0] == router)
                     for router in self.configs}
        self.prefixes = [(ipaddress.ip_network(prefix), router) for router, config in self.configs.items()
                         for prefix in config["prefixes"]]
        self._owners = {}

    @classmethod
    def read(cls, files):
        """From the configuration files of routers on one host."""
        configs, secrets = [tomllib.loads(path.read_text()) for path in files], {}
        for path, config in zip(files, configs):
            keys = config.get("key") or tomllib.loads((path.parent / config["key_file"]).read_text())["key"]
            secrets |= {key["id"]: bytes.fromhex(key["secret"]) for key in keys}
        return cls(configs, secrets, ["127.0.0.1"])

    def routers_on(self, place):
        return [router for router, host in self.host.items() if host == place]

    def access_port(self, router):
        return "127.0.0.1", endpoint(self.configs[router]["access"]["listen"])[1]

    def owner(self, address):
        """A router; or minus the number of a service, whose owners change."""
        if address[:2] == SERVICES:
            return -address[2]
        subnet = address[:3] if len(address) == 4 else address[:6]  # the tests use only /24 and /48
        if subnet not in self._owners:
            address = ipaddress.ip_address(address)
            self._owners[subnet] = next((router for net, router in self.prefixes if address in net), None)
        return self._owners[subnet]

    def end_of(self, link):
        """The first-named router's end of ["a", "b"] or ["a", "b", n], as first wired."""
        parallel = [end for end in self.ends[self.ids[link[0]]] if self.far_end[end][0] == self.ids[link[1]]]
        return parallel[link[2] if len(link) > 2 else 0]

    def initial_state(self):
        upgraded = {router for router, config in self.configs.items() if config.get("mode") != "legacy"}
        return State(self, self.far_end, self.costs, frozenset(upgraded))


# Events that put something into one of a state's sets, and those that take it out again.
LINK_EVENTS = {"link_cut": "cut", "link_loss": "lossy", "link_narrow": "narrow", "drain": "drained",
               "link_refuse": "refusing", "data_block": "data_blocked", "data_loss": "data_lossy",
               "burst_loss": "bursty", "link_pace": "paced", "link_police": "policed", "lower_mtu": "lowered"}
LINK_CURES = {"link_up": "cut", "link_clean": "lossy", "link_wide": "narrow", "undrain": "drained",
              "link_admit": "refusing", "data_unblock": "data_blocked", "data_clean": "data_lossy",
              "burst_clean": "bursty", "link_unpace": "paced", "link_free": "policed"}
ROUTER_EVENTS = {"crash": "stopped", "stop": "stopped", "pause": "stopped", "mute": "muted",
                 "drain": "drained_routers", "add_prefixes": "with_more_prefixes"}
ROUTER_CURES = {"resume": "stopped", "unmute": "muted", "undrain": "drained_routers"}
HOST_EVENTS = {"host_down": "absent", "host_stalled": "absent", "severed": "severed", "shaky": "shaky"}
HOST_CURES = {"host_up": "absent", "host_woke": "absent", "joined": "severed", "steady": "shaky"}


@dataclass(frozen=True, eq=False, repr=False)
class State:
    network: Network
    far_end: dict
    costs: dict
    upgraded: frozenset
    keys: tuple = (1,)
    cut: frozenset = frozenset()
    refusing: frozenset = frozenset()  # links that answer each datagram with an ICMP error
    partitioned: frozenset = frozenset()
    lossy: frozenset = frozenset()
    narrow: frozenset = frozenset()  # links that drop only long datagrams
    data_blocked: frozenset = frozenset()  # these three pass all control
    data_lossy: frozenset = frozenset()
    bursty: frozenset = frozenset()
    paced: frozenset = frozenset()  # links with too small a configured capacity,
    policed: frozenset = frozenset()  # and those with too small an unknown one
    lowered: frozenset = frozenset()  # links whose MTU has been set to the least
    fence_loss: int = 0  # the percentage lost, on every link, of the class that reports take by another way
    drained: frozenset = frozenset()
    stopped: frozenset = frozenset()
    muted: frozenset = frozenset()  # routers that get beats and data, but no flooding
    locked_out: frozenset = frozenset()  # routers that have only a retired key
    drained_routers: frozenset = frozenset()
    with_more_prefixes: frozenset = frozenset()
    services: frozenset = frozenset()  # (service, owner)
    absent: frozenset = frozenset()  # hosts
    severed: frozenset = frozenset()  # (from, to) hosts between which nothing passes
    shaky: frozenset = frozenset()  # and those between which some is lost

    def after(self, event):
        kind, network = event["do"], self.network
        if "host" in event:
            return self._toggled(kind, {event["host"]}, HOST_EVENTS, HOST_CURES)
        if "links" in event:
            rest = {name: value for name, value in event.items() if name != "links"}
            return reduce(State.after, (rest | {"link": link} for link in event["links"]), self)
        if kind == "fence_loss":
            return replace(self, fence_loss=event["percent"])
        if "link" in event:
            end = network.end_of(event["link"])
            ends = {end} if event.get("one_way") else {end, self.far_end[end]}
            if kind == "cost":
                return replace(self, costs=self.costs | dict.fromkeys(ends, event["cost"]))
            return self._toggled(kind, ends, LINK_EVENTS, LINK_CURES)
        if kind == "rewire":
            return replace(self, far_end=self.far_end | event["wiring"])
        if kind == "partition":
            side = {network.ids[name] for name in event["routers"]}
            crossing = {end for end, far in self.far_end.items() if (end[0] in side) != (far[0] in side)}
            return replace(self, partitioned=self.partitioned | crossing)
        if kind == "heal":
            return replace(self, partitioned=frozenset())
        if kind == "keys":
            return replace(self, keys=tuple(event["ids"]))
        if kind in ("bad_file", "stall"):
            return replace(self)
        router = {network.ids[event["router"]]}
        if "service" in event:
            owning = {(event["service"], *router)}
            return self._toggled(kind, owning, {"own": "services"}, {"disown": "services"})
        if kind == "restart":
            return self._restarted(router, event)
        return self._toggled(kind, router, ROUTER_EVENTS, ROUTER_CURES)

    def _toggled(self, kind, members, events, cures):
        if kind in events:
            return replace(self, **{events[kind]: getattr(self, events[kind]) | members})
        return replace(self, **{cures[kind]: getattr(self, cures[kind]) - members})

    def _restarted(self, router, event):
        modes = {None: self.upgraded, "legacy": self.upgraded - router, "multipath": self.upgraded | router}
        locked_out = self.locked_out | router if event.get("retired_key") else self.locked_out - router
        return replace(self, stopped=self.stopped - router, upgraded=modes[event.get("mode")],
                       locked_out=locked_out, with_more_prefixes=self.with_more_prefixes - router)

    def routers_in(self, event):
        """Those whose hosts have a part in a planned event."""
        if "router" in event:
            return {self.network.ids[event["router"]]}
        if "link" in event:
            end = self.network.end_of(event["link"])
            return {end[0], self.far_end[end][0]}
        return {router for router, _ in event.get("wiring", self.far_end)}

    def link(self, end):
        return min(end, self.far_end[end])

    def _touching(self, ends, host_pairs):
        host = self.network.host
        ends = ends | {end for end, far in self.far_end.items() if (host[end[0]], host[far[0]]) in host_pairs}
        return ends | {self.far_end[end] for end in ends}

    @cached_property
    def down(self):
        return self.stopped | {router for router, host in self.network.host.items() if host in self.absent}

    @cached_property
    def working(self):
        """Ends of the links that work both ways, between running routers."""
        failed = self._touching(self.cut | self.refusing | self.partitioned | self.data_blocked, self.severed)
        out = self.down | self.locked_out
        return {end for end, far in self.far_end.items()
                if end not in failed and out.isdisjoint((end[0], far[0]))}

    @cached_property
    def impaired(self):
        return self._touching(self.lossy | self.narrow | self.data_lossy | self.bursty | self.paced
                              | self.policed, self.shaky)

    @cached_property
    def clean(self):
        return {end for end in self.working - self.impaired - self.drained
                if end[0] not in self.drained_routers}

    def _weight(self, end):
        extra = 0 if end in self.clean else LOSSY_COST if end in self.impaired else DRAINED_COST
        return self.costs[end] + extra

    def _best_way(self, source, destination):
        """(cost, end) as the source itself reckons: its own drain hides no link's."""
        distance = self.distances_to(destination)
        twice_drained = self.drained - self.impaired if source in self.drained_routers else ()
        weights = {end: self._weight(end) + DRAINED_COST * (end in twice_drained)
                   for end in self.network.ends[source] if end in self.working}
        return min((weight + distance[self.far_end[end][0]], end) for end, weight in weights.items())

    @cache
    def distances_to(self, destination, without=None):
        distance, queue = {}, [] if destination in self.down else [(0, destination)]
        while queue:
            cost, router = heapq.heappop(queue)
            if router not in distance:
                distance[router] = cost
                for end in self.network.ends[router]:
                    if end in self.working and self.link(end) != without:
                        far = self.far_end[end]
                        heapq.heappush(queue, (cost + self._weight(far), far[0]))
        return distance

    def connects(self, source, destination):
        """By links that lose nothing."""
        return self.distances_to(destination).get(source, LOSSY_COST) < LOSSY_COST

    def connects_cleanly(self, source, destination, without=None):
        return self.distances_to(destination, without).get(source, DRAINED_COST) < DRAINED_COST

    @cache
    def egresses(self, source, service):
        """The nearest reachable owners of the longest prefix that has any (rule T5)."""
        for prefix in (service, COVER):
            distances = {owner: 0 if owner == source else self._best_way(source, owner)[0]
                         for owned, owner in self.services
                         if owned == prefix and source in self.distances_to(owner)}
            if distances:
                return {owner for owner, cost in distances.items() if cost == min(distances.values())}
        return set()

    @cache
    def default_route(self, source, destination):
        """The cheapest; among equals, each router's lowest port."""
        if source == destination:
            return ()
        _, end = self._best_way(source, destination)
        return (end, *self.default_route(self.far_end[end][0], destination))

    def may_take(self, named, end):
        """Whether `end` is the link that a route names, or a member of its bundle (rule T13)."""
        return end == named or (end in self.working and end[0] == named[0]
                                and self.far_end[end][0] == self.far_end[named][0]
                                and self._weight(end) == self._weight(named))

    def follows(self, route, path):
        return len(route) == len(path) and all(map(self.may_take, route, path))

    def has_disjoint_paths(self, source, destination):
        return all(self.connects_cleanly(source, destination, self.link(end))
                   for end in self.default_route(source, destination))

    def has_carriable_pair(self, source, destination):
        """If no two paths can even begin apart, the mesh beyond need not be searched."""
        return all(any(any(self._carriable_paths(source, destination, set(map(self.link, path)), choices))
                       for path in self._carriable_paths(source, destination, set(), choices))
                   for choices in (1, 2, 3, 4, len(self.upgraded)))

    def _carriable_paths(self, router, destination, avoided, choices, path=(), stretch=()):
        """Every loop-free path on which each run of legacy routers is a default route. One that has left
        `choices` upgraded routers is cut short at the next."""
        if router == destination or router in self.upgraded and not choices:
            yield path
            return
        if router not in self.upgraded and stretch and self.default_route(stretch[0][0], router) != stretch:
            return
        for end in self.network.ends[router]:
            following = self.far_end[end][0]
            if end in self.clean and self.link(end) not in avoided \
                    and all(following != visited for visited, _ in path):
                chooses = router in self.upgraded
                yield from self._carriable_paths(following, destination, avoided, choices - chooses,
                                                 (*path, end), () if chooses else (*stretch, end))


class Timeline:
    """Each event happened somewhere between its `at` and its `until`, in seconds since time 0.
    `recorded` gives, for each host, the spans of time that its captures cover, and `doubt` is how far two
    hosts' times may be out. A stall is no event."""

    def __init__(self, network, events, duration, recorded, doubt):
        self.network, self.recorded, self.duration, self.doubt = network, recorded, duration, doubt
        self.events = sorted((event for event in events if event["do"] != "stall"),
                             key=lambda event: event["at"])
        self.stalls = [event for event in events if event["do"] == "stall"]
        self.states = list(accumulate(self.events, State.after, initial=network.initial_state()))
        self._ends = [*(event["at"] for event in self.events), float("inf")]
        self._starts = list(accumulate((event["until"] for event in self.events), max, initial=0))

    @cached_property
    def process_ends(self):
        """(event, router) wherever a router's process, if it had one, ended."""
        def routers(event):
            if event["do"] in ("host_up", "host_down"):
                return self.network.routers_on(event["host"])
            return [self.network.ids[event["router"]]] if event["do"] in ("crash", "stop", "restart") else []

        return [(event, router) for event in self.events for router in routers(event)]

    @cache
    def possible_egresses(self, service):
        return {owner for state in self.states for owned, owner in state.services
                if owned in (service, COVER)}

    def states_between(self, start, end):
        """Every state that may have held at some moment of that time."""
        first = max(0, bisect_right(self._starts, start) - 1)
        return self.states[first:bisect_right(self._ends, end) + 1]

    def quiet_state(self, time, settling, margin):
        """The state, if `time` is `settling` after the last event and `margin` before the next."""
        window = bisect_right(self._ends, time)
        quiet = self._starts[window] + settling <= time <= min(self._ends[window], self.duration) - margin
        return self.states[window] if quiet and not self.states[window].muted else None

    def follows_a_stall(self, time, within=ROUTES_RETURN_S, planned=False):
        """Routes rightly go round a stalled router, and return in order. That excuses no loss."""
        return any(-AHEAD_OF_STALL_S < time - stall["at"] < stall["seconds"] + within
                   for stall in self.stalls if not (planned and "unplanned" in stall))

    def quiet_windows(self, settling):
        """(state, the moment at which it has settled, its end), for each that lasts long enough."""
        windows = ((state, start + settling, min(end, self.duration))
                   for state, start, end in zip(self.states, self._starts, self._ends))
        return [window for window in windows if window[1] < window[2] and not window[0].muted]

    def sees(self, router, start, end):
        """Whether we have the capture of the router's host for all that time."""
        return any(first <= start and end <= last for first, last in self.recorded[self.network.host[router]])
