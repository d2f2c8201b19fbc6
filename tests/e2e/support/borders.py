"""The network of docs/guide/bgp.md, made from that page, with no BGP daemon yet."""
import contextlib
import json
import re
import subprocess
import sys
import tomllib
from pathlib import Path

from routers import wait_for
from wired_hosts import Host

PAGE = Path(__file__).resolve().parents[3] / "docs/guide/bgp.md"
SPEAKERS = {"north": 1, "south": 2, "edge": 3}
# Both upstreams answer for all of the Internet's addresses.
NEAR_NORTH, NEAR_SOUTH = ("198.51.100.1", "3fff:1::1"), ("198.51.100.129", "3fff:2::1")
CUSTOMER = ("203.0.113.1", "2001:db8:c::1")
STAND_IN = 254 << 24  # The metric of the routes that come behind BGP's.
CIRCUITS = [("north", "upstream1", "first", 16), ("south", "upstream1", "second", 16),
            ("south", "cust1", "customer", 17), ("edge", "cust1", "customer", 17)]

# An empty line asks for the datagrams that it has got. Any other has it send some, a thousand a second.
STATION = """
import json, socket, sys, threading, time
server = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
server.setsockopt(socket.SOL_SOCKET, 33, 1 << 24)  # SO_RCVBUFFORCE
server.bind(("::", 9000))
received = []
def receive():
    while True:
        received.append(int(server.recv(99)))
threading.Thread(target=receive, daemon=True).start()
for line in sys.stdin:
    if line.strip():
        source, destination, first, count = json.loads(line)
        flows = [socket.socket(socket.AF_INET6 if ":" in source else socket.AF_INET, socket.SOCK_DGRAM)
                 for _ in range(40)]
        for port, flow in enumerate(flows, 20000):
            flow.bind((source, port))
        start = time.monotonic()
        for number in range(count):
            time.sleep(max(0, start + number / 1000 - time.monotonic()))
            try:
                flows[number % 40].sendto(b"%d" % (first + number), (destination, 9000))
            except OSError:
                pass
        for flow in flows:
            flow.close()
    print(json.dumps([received.pop(0) for _ in range(len(received))]), flush=True)
"""


def from_page(title, page=PAGE):
    return re.search(rf"```\w+\n# {title}\n(.*?)```", page.read_text(), re.S)[1]


class Borders:
    def __init__(self, network, timers="suspect_ms = 2000\ndead_ms = 4000", workers=1):
        self.network, self.sent, self.speakers, self.workers = network, 0, {}, workers
        self.hosts = {name: Host(network) for name in [*SPEAKERS, "core", "first", "second", "customer"]}
        links = tomllib.loads(from_page("inventory.toml"))["link"]
        self.wire(links)
        (network.folder / "map.json").write_text(json.dumps({
            "routers": [{"name": name} for name in [*SPEAKERS, "core"]],
            "links": [dict(zip("ab", link["name"]), cost=10) for link in links]}))
        self.generate()
        self.routers = {name: network.adopt(name) for name in [*SPEAKERS, "core"]}
        for name, router in self.routers.items():
            if name in SPEAKERS:
                self.set_up(name)
            text = re.sub("(?m)^workers = .*", f"workers = {workers}", router.file.read_text())
            router.file.write_text(f"{text}\n[timers]\n{timers}\n")
            self.start(name)
        self.stations = {name: self.spawn(name, sys.executable, "-c", STATION, stdin=subprocess.PIPE,
                                          stdout=subprocess.PIPE) for name in ("first", "second", "customer")}
        for name in self.stations:
            self.tell_station(name, "")
        network.converge()
        for name in SPEAKERS:
            self.wait_for_rules(name)

    def generate(self, inventory=None, **options):
        (self.network.folder / "inventory.txt").write_text(inventory or from_page("inventory.toml"))
        return self.network.plantain("config", "generate", "map.json", "--inventory", "inventory.txt",
                                     "-o", ".", cwd=self.network.folder, **options)

    def set_up(self, name):
        self.run_from_page(name, "The host")

    def wait_for_rules(self, name):
        wait_for(lambda: "lookup default" in self.hosts[name].sh("ip -6 rule"), "the rules")

    def wire(self, links):
        for host in self.hosts.values():
            host.sh("sysctl -qw net.ipv6.conf.default.addr_gen_mode=0 net.ipv4.conf.all.arp_announce=2")
        for link in links:
            near, far = (self.hosts[name] for name in link["name"])
            near.wire(far, link["interfaces"][0], *link["addresses"])
        for name, interface, far, net in CIRCUITS:
            pid = self.hosts[far].pid
            self.hosts[name].sh(f"ip link add {interface} type veth peer name {name} netns {pid}")
            for end, (host, device) in enumerate([(name, interface), (far, name)], 1):
                self.hosts[host].sh(f"ip address add 172.{net}.{SPEAKERS[name]}.{end}/30 dev {device};"
                                    f"ip address add fd00:{net}:{SPEAKERS[name]}::{end}/64 dev {device};"
                                    f"sysctl -qw net.ipv6.conf.{device}.keep_addr_on_down=1;"
                                    f"ip link set {device} up")
        for name in "first", "second", "customer":
            addresses = CUSTOMER if name == "customer" else NEAR_NORTH + NEAR_SOUTH
            self.hosts[name].sh(";".join(f"ip address add {address} dev lo" for address in addresses))

    def run_from_page(self, name, title, page=PAGE):
        """Returns the host's folder, where it ran."""
        folder = self.network.folder / name
        folder.mkdir(exist_ok=True)
        peers = " ".join(str(number) for other, number in SPEAKERS.items() if other != name)
        script = from_page(title, page).replace("mode tap", "mode tap" + " multi_queue" * (self.workers > 1))
        self.hosts[name].sh(f"cd {folder}; n={SPEAKERS[name]}; peers='{peers}'\n{script}")
        return folder

    def spawn(self, name, *command, **options):
        host = self.hosts[name]
        host.processes.append(subprocess.Popen([*host.wrapper, *command], text=True, **options))
        return host.processes[-1]

    def start(self, name):
        self.routers[name].start(wrapper=self.hosts[name].wrapper)

    def edit(self, name, old, new):
        file = self.routers[name].file
        assert old in file.read_text()
        file.write_text(file.read_text().replace(old, new))

    def add_prefixes(self, name, *prefixes):
        loopback = f"10.255.0.{SPEAKERS[name]}/32"
        self.edit(name, loopback, '", "'.join([loopback, *prefixes]))
        self.routers[name].run("reload")
        wait_for(lambda: all(router.ask("status")["idle"] for router in self.routers.values()),
                 "the routers to take the prefixes in")

    def set_norths_links(self, state):
        self.hosts["north"].sh(f"printf 'link set ns {state}\nlink set nc {state}\n' | ip -batch -")

    def routes(self, name, table="main"):
        listings = (self.hosts[name].sh(f"ip -json -{version} route show table all") for version in (4, 6))
        return [route for listing in listings for route in json.loads(listing)
                if route.get("table", "main") == str(table)]

    def installed(self, name):
        """The metric of each route by the device that the router keeps, but for stand-ins."""
        return sorted((route["dst"], route["metric"]) for route in self.routes(name)
                      if route.get("protocol") == "112" and "gateway" in route
                      and route["metric"] != STAND_IN)

    def watch_routes(self, name):
        """Returns a function that gives the changes to the main table since its last call. It leaves out
        the stand-ins, which resolve nothing."""
        def changes():
            nonlocal marks
            marks += 1
            mark = f"198.18.0.{marks}"
            wait_for(lambda: self.hosts[name].sh(f"ip route add throw {mark} table 9; ip route flush table 9")
                     or mark in notices.read_text(), "the monitor")
            lines = [line for line in iter(reader.readline, "") if " table " not in line]
            return [line for line in lines
                    if not re.match(f"(Deleted )?(fe80::|.* proto 112 metric {STAND_IN})", line)]

        notices, marks = self.network.folder / f"{name}.notices", 0
        with open(notices, "w") as file:
            self.spawn(name, "ip", "-rcvbuf", "100000000", "monitor", "route", stdout=file)
        reader = self.network.own(open(notices))
        changes()
        return changes

    def tell_station(self, name, line):
        print(line, file=self.stations[name].stdin, flush=True)
        return json.loads(self.stations[name].stdout.readline())

    def send(self, sender, source, destination, count=40, patience=5):
        """Returns how many packets reached each station that got any. None may come twice."""
        first, self.sent = self.sent, self.sent + count
        self.tell_station(sender, json.dumps([source, destination, first, count]))
        arrivals = {name: [] for name in self.stations}

        def have_all_come():
            for name, numbers in arrivals.items():
                numbers += [number for number in self.tell_station(name, "") if number >= first]
            return sum(map(len, arrivals.values())) >= count

        with contextlib.suppress(AssertionError):
            wait_for(have_all_come, "the packets", patience)
        numbers = sum(arrivals.values(), [])
        assert len(numbers) == len(set(numbers))
        return {name: len(numbers) for name, numbers in arrivals.items() if numbers}

    def transfer_by_tcp(self):
        self.hosts["first"].serve("iperf3", "--server", "--forceflush")
        self.hosts["customer"].sh(f"timeout 20 iperf3 -c {NEAR_NORTH[0]} --bind {CUSTOMER[0]} --bytes 10M")

    def wait_for_delivery(self, sender, sources, destinations, *receivers):
        """Until no packet of either IP version is lost, and these stations share them."""
        def is_delivered(source, destination):
            counts = self.send(sender, source, destination, patience=0.2)
            return set(counts) == set(receivers) and sum(counts.values()) == 40

        for ends in zip(sources, destinations):
            wait_for(lambda: is_delivered(*ends), f"{sender}'s packets for {ends[1]} to reach {receivers}")
