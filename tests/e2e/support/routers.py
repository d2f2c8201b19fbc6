"""Hand-configured routers on loopback, and customers to attach to them.

Each network claims a 127.x.y.0/24 of its own, so tests can run side by side. Router number n has id n,
listens on 127.x.y.n and owns 10.n.0.0/16 and fd00:n::/32.
"""
import json
import os
import secrets
import signal
import socket
import subprocess
import time
import tomllib

PORT = 7000
ACCESS_PORT = 7010
CUSTOMER_PORT = 7011
SECRET = "5e" * 16 + "c4" * 16
# A loaded test machine can stall a process for longer than the default timers allow.
PATIENT_TIMERS = {"suspect_ms": 2000, "dead_ms": 4000}


def wait_for(condition, what, timeout=30):
    """Returns the first true result of `condition`."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)
    return result


def toml_text(config):
    def lines(table):
        return "".join(f"{key} = {json.dumps(value, ensure_ascii=False)}\n" for key, value in table.items())

    plain, sections = {}, ""
    for key, value in config.items():
        if isinstance(value, dict):
            sections += f"\n[{key}]\n{lines(value)}"
        elif key in ("port", "key", "class"):
            sections += "".join(f"\n[[{key}]]\n{lines(table)}" for table in value)
        else:
            plain[key] = value
    return lines(plain) + sections


class Router:
    """Edit `config`, then start() or reload()."""

    def __init__(self, network, name, number, settings):
        self.network, self.name, self.number = network, name, number
        self.host = f"{network.subnet}.{number}"
        self.address = f"{self.host}:{PORT}"
        self.file, self.socket, self.state, self.log_file = (
            network.folder / f"{number}.{ending}" for ending in ("toml", "sock", "state", "log"))
        self.bin_dir = None  # If it is not the network's.
        self.process = None
        self.config = {
            "id": number, "name": name, "listen": self.address,
            "prefixes": [f"10.{number}.0.0/16", f"fd00:{number}::/32"],
            "key": [{"id": 1, "secret": SECRET}], "port": [], "timers": dict(PATIENT_TIMERS),
            "access": {"listen": f"{self.host}:{ACCESS_PORT}", "peer": f"{self.host}:{CUSTOMER_PORT}"},
            **settings}

    def write(self):
        self.file.touch(mode=0o600)
        self.file.write_text(toml_text(self.config), encoding="utf-8")

    def launch(self, wrapper=(), **options):
        self.write()
        daemon = "plantaind-lab" if "lab" in self.config else "plantaind"
        bin_dir = self.bin_dir or self.network.bin_dir
        with self.log_file.open("ab") as log:
            self.process = subprocess.Popen([*wrapper, bin_dir / daemon, self.file],
                                            **{"stderr": log, **options})

    def start(self, **options):
        self.launch(**options)
        self.wait_until_answering()

    def wait_until_answering(self):
        def answers():
            assert self.process.poll() is None, f"{self.name} exited:\n{self.log()}"
            try:
                return self.ask("status")
            except OSError:
                return None

        wait_for(answers, f"{self.name} to start")

    def stop(self):
        self.process.terminate()
        self.wait_for_exit()

    def wait_for_exit(self):
        assert self.process.wait(30) == 0, self.log()
        self.process = None

    def kill(self):
        self.process.kill()
        self.process.wait()
        self.process = None

    def pause(self):
        """Returns once every thread has stopped, which is some time after the signal."""
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def reload(self):
        self.write()
        self.run("reload")

    def hang_up(self):
        self.process.send_signal(signal.SIGHUP)

    def connect(self):
        client = socket.socket(socket.AF_UNIX)
        client.settimeout(60)
        try:
            client.connect(str(self.socket))
        except OSError:
            client.close()
            raise
        return client

    def send_line(self, line):
        with self.connect() as client:
            client.sendall(line + b"\n")
            return json.loads(client.makefile("rb").readline())

    def ask(self, command, **fields):
        """Straight to the control socket, which is quicker than run() for polling."""
        reply = self.send_line(json.dumps({"command": command, **fields}).encode())
        assert "error" not in reply, reply["error"]
        return reply["result"]

    def run(self, *args, **options):
        """`plantain ARGS` against this router."""
        return self.network.plantain(*args, "--socket", self.socket, **options)

    def json(self, *args, **options):
        return json.loads(self.run(*args, "--json", **options).stdout)

    def log(self):
        return self.log_file.read_text(encoding="utf-8")

    def wait_for_log(self, text):
        wait_for(lambda: text in self.log(), f"{text!r} in the log of {self.name}")

    def counter(self, group, name):
        return self.ask("counters")[group][name]

    def port(self, number):
        return next(port for port in self.ask("neighbors") if port["port"] == number)

    def route_to(self, other):
        """The names of the routers that the default route leaves, or None."""
        route = self.ask("routes", router=str(other.config["id"]))[0]["default_route"]
        return route and [hop["router"]["name"] for hop in route["hops"]]


class Network:
    def __init__(self, folder, bin_dir, plantain):
        self.folder, self.bin_dir, self.plantain = folder, bin_dir, plantain
        self.routers = []
        self.claim = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.to_close = []
        while True:
            self.subnet = f"127.{128 + secrets.randbelow(127)}.{secrets.randbelow(256)}"
            try:
                self.claim.bind((f"{self.subnet}.254", PORT))
                return
            except OSError:
                continue

    def add(self, name, **settings):
        self.routers.append(Router(self, name, len(self.routers) + 1, settings))
        return self.routers[-1]

    def adopt(self, name):
        """A router that runs from NAME.toml as it stands."""
        router = self.add(name)
        router.file, router.socket = self.folder / f"{name}.toml", self.folder / f"{name}.sock"
        router.write = lambda: setattr(router, "config", tomllib.loads(router.file.read_text()))
        return router

    def link(self, a, b, cost=10):
        """Takes the next port at each end, and returns the two ports' settings."""
        numbers = [max((port["number"] for port in end.config["port"]), default=0) + 1 for end in (a, b)]
        a.config["port"].append(
            {"number": numbers[0], "neighbor": b.address, "neighbor_port": numbers[1], "cost": cost})
        b.config["port"].append(
            {"number": numbers[1], "neighbor": a.address, "neighbor_port": numbers[0], "cost": cost})
        return a.config["port"][-1], b.config["port"][-1]

    def build(self, links, legacy=""):
        """From links between one-letter routers, as "ab bc". Returns the routers in alphabetical order."""
        routers = {name: self.add(name, mode="legacy" if name in legacy else "multipath")
                   for name in sorted(set(links) - {" "})}
        for a, b in links.split():
            self.link(routers[a], routers[b])
        return list(routers.values())

    def running(self):
        return [router for router in self.routers if router.process]

    def start(self, converge=True):
        waiting = [router for router in self.routers if not router.process]
        for router in waiting:
            router.launch()
        for router in waiting:
            router.wait_until_answering()
        if converge:
            self.converge()

    def converge(self):
        """Waits until the running routers agree, are idle, and have every link between them up."""
        routers = self.running()
        stopped = {router.address for router in self.routers if not router.process}

        def converged():
            statuses = [router.ask("status") for router in routers]
            return len({status["database_digest"] for status in statuses}) == 1 and all(
                status["idle"] and status["reachable_routers"] == len(routers) and
                status["links_up"] == sum(port["neighbor"] not in stopped for port in router.config["port"])
                for router, status in zip(routers, statuses))

        wait_for(converged, "the network to converge")

    def own(self, closeable):
        self.to_close.append(closeable)
        return closeable

    def dismiss_customers(self):
        """Closes all that the network was given to own, so that other customers can take the same ports."""
        while self.to_close:
            self.to_close.pop().close()

    def close(self):
        crashed = [router for router in self.running() if router.process.poll() is not None]
        for router in self.running():
            router.kill()
        self.dismiss_customers()
        self.claim.close()
        logs = {router.name: router.log() for router in self.routers if router.log_file.exists()}
        for name, log in logs.items():
            print(f"--- log of {name!r}\n{log[-3000:]}")
        assert not crashed, f"{[router.name for router in crashed]} ended unasked"
        assert not any(SECRET[:16] in log or "Sanitizer" in log for log in logs.values())
