"""Runs one host's part of an ordeal as an operator would: plain configuration files, signals and commands."""
import hashlib
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import time
from collections import Counter

from bad_input import meddle, send_unreadable_ids
from ballast import send_ballast
from clients import SINK, be_customers, command, send_probes
from outside import lose_datagrams_of, play, stop_filtering, write_toml
from truth import COVER, Network
from tun_hosts import device_of, join_devices

FIRST_PORT, PORTS_OF_A_ROUTER, RETIRED_KEY = 7000, 4, 1
PACED_MBPS, LEAST_MTU = 0.3, 1280
UNREADABLE_UNTIL_S = 5  # before the key is rolled
UNPRIVILEGED = ["setpriv", "--bounding-set", "-net_admin"]  # such a router cannot exceed net.core.rmem_max
SIGNALS = {"crash": signal.SIGKILL, "stop": signal.SIGTERM, "pause": signal.SIGSTOP, "resume": signal.SIGCONT}


def design(ordeal, hosts, secret, ipv6):
    """Every host derives the same network. Neighbours on the ring share a host."""
    configs = {}
    for router, name in enumerate(ordeal.names, start=1):
        host = "[::1]" if ipv6 else hosts[(router - 1) * len(hosts) // len(ordeal.names)]
        port = FIRST_PORT + PORTS_OF_A_ROUTER * router
        configs[router] = {
            "id": router, "name": name, "listen": f"{host}:{port}", "key_file": f"{name}.keys",
            "mode": "multipath" if name in ordeal.upgraded else "legacy", "workers": 1 + (router % 5 == 0),
            "prefixes": [f"10.{router >> 8}.{router & 255}.0/24", f"fd00:0:{router:x}::/48"], "port": [],
            "access": {"listen": f"127.0.0.1:{port + 3}", "peer": "%s:%d" % SINK}}
    for link, ends in zip(ordeal.links, ordeal.wiring):
        for (near, far), cost in ((ends, "cost"), (ends[::-1], "cost_ba")):
            configs[near[0]]["port"].append({"number": near[1], "neighbor": configs[far[0]]["listen"],
                                             "neighbor_port": far[1], "cost": link[cost],
                                             "mtu_bytes": 1500 if sum(near) % 7 else 1280})
    secrets = {key: hashlib.sha256(secret + bytes([key])).digest() for key in (1, 2)}
    return Network(configs.values(), secrets, hosts)


class Operator:
    def __init__(self, network, place, folder, options):
        daemon = options.programs / "plantaind"
        self.network, self.folder, self.daemons = network, folder, (options.older or daemon, daemon, daemon)
        self.lab_daemon = options.programs / "plantaind-lab"
        self.pinned, self.starts = options.pinned, Counter()
        self.routers, self.processes, self.clock_offsets = set(network.routers_on(place)), {}, {}
        self.with_tun = {router for router in self.routers if options.tun and router % 2 == 0}
        folder.mkdir(parents=True, exist_ok=True)

    def file(self, router, suffix):
        return self.folder / (self.network.configs[router]["name"] + suffix)

    def _configure(self, router, state):
        configs, keys = self.network.configs, [RETIRED_KEY] if router in state.locked_out else state.keys
        write_toml(self.file(router, ".keys"),
                   {"key": [{"id": key, "secret": self.network.secrets[key].hex()} for key in keys]})
        more = [f"172.16.{number}.0/24" for number in range(200 * (router in state.with_more_prefixes))]
        more += [f"198.18.{service}.0/{16 if service == COVER else 24}"
                 for service, owner in state.services if owner == router]
        write_toml(self.file(router, ".toml"), configs[router] | {
            "mode": "multipath" if router in state.upgraded else "legacy",
            "prefixes": configs[router]["prefixes"] + more,
            "access": {"tun": device_of(router)} if router in self.with_tun else configs[router]["access"],
            "port": [{"number": end[1], "neighbor": configs[state.far_end[end][0]]["listen"],
                      "neighbor_port": state.far_end[end][1], "cost": state.costs[end],
                      "mtu_bytes": LEAST_MTU if end in state.lowered else self.network.mtus[end]}
                     | ({"capacity_mbps": PACED_MBPS} if end in state.paced else {})
                     for end in self.network.ends[router]],
        } | self.clock_offsets.get(router, {}))

    def _start(self, router, state):
        self._configure(router, state)
        daemon = self.daemons[(router + self.starts[router]) % 3]  # a restart may upgrade or roll back
        if self.clock_offsets.get(router, {}).get("lab", {}).get("clock_offset_s"):
            daemon = self.lab_daemon
        self.starts[router] += 1
        # A host that catches up after a pause may ask for a reload before the program has even loaded.
        usual_mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
        with open(self.file(router, ".log"), "a") as log:
            self.processes[router] = subprocess.Popen(
                [*self._pinning(router), *UNPRIVILEGED * (router % 2), daemon, self.file(router, ".toml")],
                stderr=log)
        signal.pthread_sigmask(signal.SIG_SETMASK, usual_mask)

    def _pinning(self, router):
        cores, workers = sorted(os.sched_getaffinity(0)), self.network.configs[router]["workers"]
        own = (str(cores[(router + worker) % len(cores)]) for worker in range(workers))
        return ["taskset", "--cpu-list", ",".join(own)] * self.pinned

    def boot(self, state):
        for router in self.routers - state.stopped:
            self._start(router, state)

    def act(self, event, state):
        kind, routers = event["do"], state.routers_in(event) & self.routers
        if kind in ("drain", "undrain") and "link" in event:
            router, port = self.network.end_of(event["link"])
            if router in routers:
                command(self.file(router, ".sock"), command=kind, port=port)
            return
        for router in routers:
            if kind == "restart":
                self._restart(router, event, state)
            elif kind == "stall":
                self._stall(router, event, router not in state.stopped)
            elif router in self.processes:
                self._change(router, kind, state)
            elif kind == "resume":  # its host booted while it was to be paused
                self._start(router, state)

    def _stall(self, router, event, is_running):
        nft = event["loses"] and lose_datagrams_of(self.network.listen[router][1], event["seconds"])
        if event["stops"] and is_running:
            self.processes[router].send_signal(signal.SIGSTOP)
            time.sleep(event["seconds"])
            self.processes[router].send_signal(signal.SIGCONT)
        assert not nft or nft.wait() == 0, "nft failed"

    def _change(self, router, kind, state):
        if kind in ("drain", "undrain"):
            command(self.file(router, ".sock"), command=kind)
            return
        if kind == "bad_file":
            write_toml(self.file(router, ".toml"), self.network.configs[router] | {"port": [], "costs": 1})
        elif kind not in SIGNALS:
            self._configure(router, state)
        self.processes[router].send_signal(SIGNALS.get(kind, signal.SIGHUP))

    def _restart(self, router, event, state):
        """An old disk is the one that the router had at the end of its first run."""
        self.end(router)
        disk, old_disk = self.file(router, ".state"), self.file(router, ".old")
        if disk.exists() and not old_disk.exists():
            shutil.copytree(disk, old_disk)
        if event.get("disk", "kept") != "kept":
            shutil.rmtree(disk, ignore_errors=True)
        if event.get("disk") == "old" and old_disk.exists():
            shutil.copytree(old_disk, disk)
        self.clock_offsets[router] = {"lab": {"clock_offset_s": event.get("clock_offset_s", 0)}}
        self._start(router, state)

    def end(self, router):
        if process := self.processes.get(router):
            process.kill()
            process.wait()


def run_by_hand(ordeal, network, witness, folder, options):
    """Leaves the clients' own counts and the routers' counters in `folder`. Both are claims to be judged."""
    place, clock = witness.place, witness.clock
    operator = Operator(network, place, options.state or folder / "routers", options)
    jobs = [(be_customers, ordeal, network, place, clock, options.pps, folder / "clients.json"),
            *[(join_devices, network, operator.with_tun, clock, ordeal.duration)] * options.tun,
            *[(send_ballast, ordeal, network, place, clock, options.ballast)] * bool(options.ballast),
            (meddle, ordeal, network, place, clock),
            *[(send_unreadable_ids, network, place, clock, UNREADABLE_UNTIL_S)] * bool(ordeal.watchers),
            *((send_probes, ordeal, network, router, clock, operator.file(router, ".sock"))
              for router in operator.routers.intersection(map(ordeal.id, ordeal.watchers)))]
    clients = [multiprocessing.Process(target=job, args=arguments, daemon=True) for job, *arguments in jobs]
    try:
        for client in clients:
            client.start()
        play(ordeal.events, network, witness, operator.boot, operator.act)
        for client in clients:
            client.join()
        assert not any(client.exitcode for client in clients), "a client failed"
        dead = [router for router, process in operator.processes.items() if process.poll() is not None]
        assert not dead, f"died unasked: {dead}"
        counters = {router: command(operator.file(router, ".sock"), command="counters")
                    for router in operator.routers}
        (folder / "counters.json").write_text(json.dumps(counters))
    finally:
        for router in operator.routers:
            operator.end(router)
        stop_filtering()
