"""On drawn networks with LANs, parallel links and a dead router, tunnels cross what the kernels' routes do.
"""
import importlib
import json
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from routers import wait_for
from test_stock_routers import block, stock

frr, wires = map(importlib.import_module, ["frr", "network"])

pytestmark = pytest.mark.root

BOXES, STOCK = [1, 2, 3], [4, 5, 6, 7, 8, 9]
DOOMED = 10  # It joins two LANs, and has no other link.


class Untidy:
    def __init__(self, protocol, seed, folder, programs):
        self.protocol, self.folder, self.programs = protocol, folder, programs
        self.random = random.Random(seed)
        self.spaces = {router: wires.Namespace() for router in [*BOXES, *STOCK, DOOMED]}
        self.costs = {router: {} for router in self.spaces}
        self.owners, self.neighbors, self.frrs, self.plantainds = {}, {}, {}, []
        for router in self.spaces:
            self.sh(router, f"ip link set lo up; ip address add 10.0.0.{router}/32 dev lo")
        ring = self.random.sample(STOCK, len(STOCK))
        links = [*zip(ring, ring[1:] + ring[:1])]
        links += [(box, far) for box in BOXES for far in self.random.sample(STOCK, 2)]
        for number, ends in enumerate(links + [self.random.choice(links[:6]), self.random.choice(links[6:])]):
            self.add_link(number, *ends)
        for number in 0, 1:
            self.add_lan(number, [*ring[3 * number:3 * number + 3], DOOMED])

    def sh(self, router, line, **options):
        with self.spaces[router].entered():
            return subprocess.check_output(["sh", "-ec", line], text=True, **options)

    def join(self, router, interface, address, length, cost):
        self.sh(router, f"ip address add {address}/{length} dev {interface}; ip link set {interface} up")
        self.owners[address], self.costs[router][interface] = router, cost

    def add_link(self, number, a, b):
        self.sh(a, f"ip link add e{number} type veth peer name e{number} netns {self.spaces[b].path}")
        for host, (near, far) in enumerate([(a, b), (b, a)], 1):
            self.join(near, f"e{number}", f"10.128.{number}.{host}", 30, self.random.randrange(20, 60))
            self.neighbors[near, f"e{number}"] = far

    def add_lan(self, number, members):
        switch = members[0]
        self.sh(switch, "ip link add br0 up type bridge mcast_snooping 0; ip link set br0 arp off")
        for router in members:
            self.sh(switch, f"ip link add p{router} up master br0 type veth "
                            f"peer name lan{number} netns {self.spaces[router].path}")
            self.join(router, f"lan{number}", f"10.129.{number}.{router}", 24, self.random.randrange(1, 10))

    def frr_config(self, router):
        text = f"hostname r{router}\n" + frr.CONFIGS[self.protocol](router - 1, self.costs[router], True)
        text = text.replace("dead-interval 40", "dead-interval 4").replace("multiplier 30", "multiplier 4")
        return "interface ".join(
            "".join(line for line in part.splitlines(True) if not (part[:3] == "lan" and "point-to" in line))
            for part in text.split("interface "))

    def start(self):
        for router, space in self.spaces.items():
            config = self.frr_config(router)
            self.frrs[router] = frr.Frr(space, self.folder / str(router), self.protocol, config)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(frr.Frr.start, self.frrs.values()))
        for box in BOXES:
            folder = self.frrs[box].folder
            (folder / "network.keys").write_text(f"[[key]]\nid = 1\nsecret = '{stock.SECRET}'")
            self.sh(box, f"id={box} protocol={self.protocol} prefix=172.17.{box}.0/24\n{block('The box')}",
                    cwd=folder)
            self.plantainds.append(self.frrs[box].spawn(str(self.programs / "plantaind"), "router.toml"))

    def stop(self):
        for process in self.plantainds:
            process.kill()
            process.wait()
        for each in self.frrs.values():
            each.stop(signal.SIGKILL)

    def crossed(self, box, interface, address):
        met, pending = set(), [self.neighbors[box, interface]]
        while pending:
            if (router := pending.pop()) in met or router == self.owners[address]:
                continue
            met.add(router)
            routes = json.loads(self.sh(router, f"ip -j route get fibmatch {address} 2>&- || true") or "[]")
            pending += [self.owners[hop.get("gateway", address)]
                        for route in routes for hop in route.get("nexthops", [route])]
        return {f"10.0.0.{router}" if self.protocol == "ospf" else f"r{router}" for router in met}

    def views(self):
        return {box: json.loads(subprocess.run(
            [self.programs / "plantain", "show", "igp", "--json", "-s", "router.sock"],
            cwd=self.frrs[box].folder, capture_output=True).stdout or "{}") for box in BOXES}

    def difference(self, living):
        """The first between what the boxes say and what the kernels do, or None."""
        views = self.views()
        if any((view.get("routers"), view.get("upgraded")) != (living, len(BOXES)) or not view["tunnels"]
               or {tunnel["status"] for tunnel in view["tunnels"]} != {"up"} for view in views.values()):
            return views
        ends = {(tunnel["local_address"], tunnel["neighbor_address"]): (box, tunnel)
                for box, view in views.items() for tunnel in view["tunnels"]}
        ways = {key: self.crossed(box, tunnel["interface"], key[1]) for key, (box, tunnel) in ends.items()}
        for key, (_, tunnel) in ends.items():
            if set(tunnel["stock_routers"]) != (both := ways[key] | ways.get(key[::-1], {None})):
                return tunnel, both

    def check_exported_map(self):
        def run(*words):
            return subprocess.check_output([self.programs / "plantain", *words], cwd=self.frrs[1].folder)

        def exported():
            """Tunnels can be right while a LAN that none crosses has yet to be flooded."""
            (self.folder / "map.json").write_bytes(text := run("show", "igp", "--map", "-s", "router.sock"))
            found = [(each["a"], each["b"], each["cost"], each["cost_ba"])
                     for each in json.loads(text)["links"]]
            return sorted(found + [(b, a, back, forth) for a, b, forth, back in found])

        name = "10.0.0.{}".format if self.protocol == "ospf" else "r{}".format
        ends = [(router, interface) for router in self.costs for interface in self.costs[router]]
        owed = [(name(a), name(b), self.costs[a][interface], self.costs[b][interface])
                for a, interface in ends for b, far in ends if far == interface and a != b]
        wait_for(lambda: exported() == sorted(owed), "every link to be in the map", 60)
        boxes = [word for box in BOXES for word in ("--router", name(box))]
        plan = run("plan", self.folder / "map.json", "--igp", self.protocol, *boxes)
        assert plan.startswith(b"3 of 10 routers are upgraded")

    def await_agreement(self, living):
        deadline = time.monotonic() + 90
        while difference := self.difference(living):
            assert time.monotonic() < deadline, difference
            time.sleep(0.5)


@pytest.mark.parametrize("protocol, seed", [("ospf", 1), ("isis", 2)])
def test_the_map_is_the_one_that_the_igp_routes_by(protocol, seed, tmp_path, bin_dir):
    network = Untidy(protocol, seed, tmp_path, bin_dir)
    try:
        network.start()
        network.await_agreement(living=10)
        network.check_exported_map()
        network.frrs[DOOMED].stop(signal.SIGKILL)
        network.sh(DOOMED, "ip link set lan0 down; ip link set lan1 down")
        network.await_agreement(living=9)
    finally:
        network.stop()
