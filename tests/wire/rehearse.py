#!/usr/bin/python3
"""Runs hosts.py on network namespaces of this machine, with skewed starts and faults from outside.

Needs root. Other options go to `hosts.py play`. See docs/wire-check.md.
"""
import argparse
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from outside import enter_own_namespace

HOSTS_PY = [sys.executable, Path(__file__).with_name("hosts.py")]
ADDRESSES = [f"192.0.2.{number}" for number in range(1, 6)]
START_S, SKEW_S = 6, 0.1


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


def faults(hosts):
    """Each begins in a wave's churn, and stands for 7 s of the quiet that follows."""
    one_way = f"ip saddr {{ {ADDRESSES[0]}, {ADDRESSES[1]} }} ip daddr {ADDRESSES[2]}-{ADDRESSES[-1]}"
    return [[(hosts[4].lose_power, hosts[4].replace), (lambda: switch_drops(one_way), switch_drops)],
            [(hosts[1].lose_power, hosts[1].boot),
             (lambda: hosts[2].signal(signal.SIGSTOP), lambda: hosts[2].signal(signal.SIGCONT))],
            [(lambda: switch_drops(f"ip saddr {ADDRESSES[3]} numgen random mod 100 < 20"), switch_drops)]]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="made new")
    parser.add_argument("--waves", type=int, default=3, help="of 20 s each; the first three have faults")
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
        for wave, pairs in enumerate(faults(hosts)[:options.waves]):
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
