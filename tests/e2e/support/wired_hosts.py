"""Routers on hosts of their own: network namespaces, joined by veth pairs. They need root."""
import json
import subprocess
import sys

from routers import PORT, wait_for

ECHO = """
import socket, sys
server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
server.bind((sys.argv[1], 9000))
print(flush=True)
while True:
    server.sendto(*server.recvfrom(65536))
"""
# Each datagram is a flow of its own. Prints how many were answered.
ASK = """
import socket, sys
address, count, answered = sys.argv[1], int(sys.argv[2]), 0
for port in range(20000, 20000 + count):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client:
        client.bind(("", port))
        client.settimeout(3)
        client.sendto(bytes(1200), (address, 9000))
        try:
            answered += len(client.recv(65536)) == 1200
        except TimeoutError:
            break
print(answered)
"""


class Host:
    """A namespace that lasts as long as `network`."""

    def __init__(self, network):
        self.processes = []
        self.wrapper = ["unshare", "--net"]
        self.pid = self.serve("sh", "-c", "echo; exec sleep infinity").pid
        self.wrapper = ["nsenter", "--net", "--target", str(self.pid)]
        network.own(self)
        self.sh("ip link set lo up; sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.default.accept_dad=0 "
                "net.ipv6.conf.default.addr_gen_mode=1 net.ipv4.conf.all.rp_filter=0 "
                "net.ipv4.conf.default.rp_filter=0")

    def serve(self, *command):
        """Returns once the command has printed a line."""
        self.processes.append(subprocess.Popen([*self.wrapper, *command], stdout=subprocess.PIPE))
        self.processes[-1].stdout.readline()
        return self.processes[-1]

    def run(self, *command):
        return subprocess.run([*self.wrapper, *command], check=True, stdout=subprocess.PIPE, text=True).stdout

    def sh(self, commands):
        return self.run("sh", "-ec", commands)

    def wire(self, other, interface, address=None, other_address=None):
        """The interface has the same name at both ends."""
        self.sh(f"ip link add {interface} type veth peer name {interface} netns {other.pid}")
        for host, own in (self, address), (other, other_address):
            host.sh(f"ip link set {interface} up")
            if own:
                host.sh(f"ip address add {own} dev {interface}")

    def bytes_sent(self, interface):
        return json.loads(self.sh(f"ip -json -stats link show {interface}"))[0]["stats64"]["tx"]["bytes"]

    def start(self, router):
        """With a TUN device pl0, the host takes 10.n.0.1 and routes all of 10/8 into it."""
        router.start(wrapper=self.wrapper)
        if router.config.get("access", {}).get("tun") == "pl0":
            self.sh(f"ip address add 10.{router.number}.0.1/16 dev pl0; ip route add 10.0.0.0/8 dev pl0")

    def echo(self, address):
        self.serve(sys.executable, "-c", ECHO, address)

    def answers_from(self, address, count):
        return int(self.run(sys.executable, "-c", ASK, address, str(count)))

    def close(self):
        for process in self.processes:
            process.kill()
            process.communicate()


def endpoint(address):
    return f"[{address}]:{PORT}" if ":" in address else f"{address}:{PORT}"


def wait_for_port(router, number, status):
    wait_for(lambda: router.port(number)["status"] == status, f"{router.name}:{number} to be {status}")
