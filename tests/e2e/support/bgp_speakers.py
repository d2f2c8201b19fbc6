"""Debian's BIRD and FRR on the hosts of wired_hosts.py. They end with their host."""
import subprocess
import tempfile
from pathlib import Path

from routers import wait_for


def folder_for(network, host):
    return Path(tempfile.mkdtemp(prefix="speaker", dir=network.folder))


class Bird:
    def __init__(self, network, host, config_text):
        self.folder = folder_for(network, host)
        (self.folder / "bird.conf").write_text(f"log stderr {{ error, fatal, warning }};\n{config_text}")
        self.processes = [subprocess.Popen(
            [*host.wrapper, "bird", "-f", "-c", "bird.conf", "-s", "bird.ctl"], cwd=self.folder)]
        host.processes += self.processes


class Frr:
    """Its daemons get private folders in place of those where FRR insists on writing."""

    def __init__(self, network, host, config_text):
        self.folder = folder_for(network, host)
        self.folder.chmod(0o777)
        for daemon in "zebra", "bgpd", "staticd":
            script = ("mount -t tmpfs none /var/tmp; mount -t tmpfs none /run; mkdir /run/frr;"
                      f"mount --bind . /run/frr; exec /usr/lib/frr/{daemon} -P 0 -f /dev/null")
            host.processes.append(subprocess.Popen(
                [*host.wrapper, "unshare", "--mount", "sh", "-ec", script], cwd=self.folder))
            wait_for((self.folder / f"{daemon}.vty").exists, f"{daemon} to start")
        self.processes = host.processes[-3:]
        (self.folder / "frr.conf").write_text(config_text)
        (self.folder / "vtysh.conf").touch()
        self.vtysh("-f", "frr.conf")

    def vtysh(self, *arguments):
        return subprocess.run(["vtysh", "--vty_socket", ".", "--config_dir", self.folder, *arguments],
                              cwd=self.folder, check=True, stdout=subprocess.PIPE, text=True).stdout
