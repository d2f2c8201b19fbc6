#!/usr/bin/python3
"""Runs hosts.py on network namespaces of this machine, with skewed starts and faults from outside.

Needs root. Other options go to `hosts.py play`. See tests/wire/README.md.
"""
import argparse
import fcntl
import os
import queue
import secrets
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from outside import enter_own_namespace
from witness import take_priority

HOSTS_PY = [sys.executable, Path(__file__).with_name("hosts.py")]
ADDRESSES = [f"192.0.2.{number}" for number in range(1, 6)]
START_S, SKEW_S, DETOUR_S, STALL_TURN_S = 6, 0.1, 0.01, 3.7
TUNSETIFF, TAP_WITHOUT_HEADER = 0x400454CA, 0x1002


def shell(script, *prefix):
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


class Host:
    """A sleeping process holds its namespace, which is joined to the others by a bridge."""

    def __init__(self, place, folder, zero, options):
        self.place, self.folder, self.zero, self.options = place, folder / f"host{place}", zero, options
        self._holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._holder.stdout.readline()
        self._inside = ["nsenter", "--net", "--target", str(self._holder.pid)]
        shell(f"ip link add host{place} up master switch type veth peer name eth0 netns {self._holder.pid}")
        shell(f"ip link set lo up; ip link set eth0 up; ip address add {ADDRESSES[place]}/24 dev eth0",
              *self._inside)
        self.boot(place * SKEW_S)

    def boot(self, clock_error=0):
        self.process = subprocess.Popen(
            [*self._inside, *HOSTS_PY, "play", self.folder, "--hosts", ",".join(ADDRESSES), "--place",
             str(self.place), "--start", str(self.zero + clock_error), "--state", self.folder / "state",
             "--secret", self.folder.parent / "secret", *self.options], start_new_session=True)

    def signal(self, number):
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)

    def lose_power(self):
        self.signal(signal.SIGKILL)
        self.process.wait()

    def replace(self):
        shutil.rmtree(self.folder)
        self.boot(clock_error=3600)


def switch_drops(*rules):
    drops = "".join(f"{rule} drop\n" for rule in rules)
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table bridge outside
flush table bridge outside
table bridge outside {{ chain between {{ type filter hook forward priority 0;\n{drops} }}; }}""")


def switch_on_one_cpu():
    """A network card hands over a link's frames one at a time. Here the sender's CPU would, and the detour's
    too, so that one frame could pass another between a host's capture and its socket."""
    words, bit = divmod(max(os.sched_getaffinity(0)), 32)
    mask = f"{1 << bit:x}" + ",0" * words
    shell(f"mount -t sysfs sysfs /sys; for queue in /sys/class/net/*/queues/rx-*; "
          f"do echo {mask} > $queue/rps_cpus; done", "unshare", "--mount")


def open_detour(percent):
    """That share of frames comes out of the returned file, and goes on when it is written back."""
    tap = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH", b"detour", TAP_WITHOUT_HEADER))
    shell("ip link set detour up master switch txqueuelen 20000")
    shell("bridge link set dev detour learning off flood off")
    ports = ", ".join(f"host{place}" for place in range(len(ADDRESSES)))
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table netdev outside {{
chain detour {{ type filter hook ingress devices = {{ {ports} }} priority 0;
ip protocol udp numgen random mod 100 <= {percent - 1} fwd to detour; }}; }}""")
    return tap


def reorder(percent):
    """That share of frames is late, and half of those come twice."""
    tap, held = open_detour(percent), queue.SimpleQueue()
    switch_on_one_cpu()

    def hold():
        take_priority()
        while True:
            held.put((os.read(tap, 2048), time.monotonic() + DETOUR_S))

    def release():
        take_priority()
        for number, (frame, due) in enumerate(iter(held.get, None)):
            time.sleep(max(0, due - time.monotonic()))
            for _ in range(1 + number % 2):
                os.write(tap, frame)

    for job in (hold, release):
        threading.Thread(target=job, daemon=True).start()


def stall(seconds, zero):
    """Each host in turn has its frames held, both ways, and then let go in order. None is lost."""
    tap, held = open_detour(100), []
    take_priority()
    while frame := os.read(tap, 2048):
        turn, into_turn = divmod(time.time() - zero, STALL_TURN_S)
        stalled = socket.inet_aton(ADDRESSES[int(turn) % len(ADDRESSES)])
        if turn > 2 and into_turn < seconds and stalled in (frame[26:30], frame[30:34]):
            held.append(frame)
            continue
        while held and into_turn >= seconds:
            os.write(tap, held.pop(0))
        os.write(tap, frame)


def faults(hosts):
    """Each begins in a wave's churn, and stands for 7 s of the quiet that follows."""
    one_way = f"ip saddr {{ {ADDRESSES[0]}, {ADDRESSES[1]} }} ip daddr {ADDRESSES[2]}-{ADDRESSES[-1]}"
    return [[(hosts[4].lose_power, hosts[4].replace), (lambda: switch_drops(one_way), switch_drops)],
            [(hosts[1].lose_power, hosts[1].boot),
             (lambda: hosts[2].signal(signal.SIGSTOP), lambda: hosts[2].signal(signal.SIGCONT))],
            [(lambda: switch_drops(f"ip saddr {ADDRESSES[3]} numgen random mod 100 < 20"), switch_drops)],
            [(lambda: switch_drops(f"ip daddr {ADDRESSES[0]}"), switch_drops)],
            [(hosts[0].lose_power, hosts[0].replace)]]  # so the faults above are judged without its record


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="made new")
    parser.add_argument("--waves", type=int, default=5, help="of 20 s each; the first five have faults")
    underlay = parser.add_mutually_exclusive_group()
    underlay.add_argument("--reorder", type=int, default=0, metavar="PERCENT", help="held 10 ms, throughout")
    underlay.add_argument("--stalls", type=int, default=0, metavar="MS", help="in place of the faults")
    options, rest = parser.parse_known_args()
    enter_own_namespace()
    shell("ip link add switch up type bridge")
    options.folder.mkdir(parents=True)
    (options.folder / "secret").write_bytes(secrets.token_bytes(32))
    zero, rest = time.time() + START_S, [*rest, "--waves", str(options.waves)]
    with ExitStack() as cleanup:
        hosts = []
        for place in range(len(ADDRESSES)):
            hosts.append(Host(place, options.folder, zero, rest))
            cleanup.callback(hosts[-1].signal, signal.SIGKILL)
        if options.reorder:
            reorder(options.reorder)
        if options.stalls:
            threading.Thread(target=stall, args=(options.stalls / 1000, zero), daemon=True).start()
        for wave, pairs in enumerate(faults(hosts)[:0 if options.stalls else options.waves]):
            for at, actions in zip((12, 22), zip(*pairs)):
                time.sleep(max(0, zero + 20 * wave + at - time.time()))
                for action in actions:
                    action()
        assert not any([host.process.wait() for host in hosts]), "a host failed"
    records = options.folder / "records"
    jobs = [subprocess.Popen([*HOSTS_PY, "condense", host.folder, records]) for host in hosts]
    assert not any([job.wait() for job in jobs]), "a capture could not be read"
    return subprocess.run([*HOSTS_PY, "judge", records]).returncode


if __name__ == "__main__":
    sys.exit(main())
