"""What a host's cores and a lab's routers do, from perf's samples and the scheduler's counts."""
import re
import subprocess
from contextlib import suppress
from pathlib import Path

import numpy as np

from traces import Array

# A sample in the kernel has the first of these that its stack names.
KERNEL_WORK = {"sending": r"sys_send", "receiving": r"sys_recv",
               "disk": r"fsync|ext4|jbd2|xfs|btrfs|blk_|generic_perform_write|vfs_rename",
               "sleeping": r"poll|futex|nanosleep|schedule"}
USES = ("computing", *KERNEL_WORK, "kernel", "lab", "idle")
ROUTER_THREADS = ("plantaind", "plantaind-lab", "data", "planner", "state", "admin", "log", "reloader")
Threads = dict[tuple[int, str], Array]  # By id and name: s on a core, s waiting for one, and turns on one.


def recording(cores: set[int], file: Path) -> list[str | Path]:
    return ["perf", "record", "--quiet", "--cpu", ",".join(map(str, cores)), "--event", "cpu-clock",
            "--freq", "199", "-g", "--kernel-callchains", "--clockid", "monotonic", "--output", file, "--"]


def use_of(thread: str, stack: str) -> str:
    if thread not in ROUTER_THREADS:
        return "idle" if thread == "swapper" else "lab"
    named = (use for use, pattern in KERNEL_WORK.items() if re.search(pattern, stack))
    return next(named, "kernel" if stack.strip() else "computing")


def read_samples(file: Path) -> tuple[Array, Array]:
    """Their times on the monotonic clock in ns, and their places in USES."""
    text = subprocess.check_output(["perf", "script", "--input", file, "--fields", "comm,time,ip,sym"],
                                   text=True, errors="replace")
    found = re.findall(r"^(\S.*?) +(\d+\.\d+): *\n((?:\t.*\n)*)", text, re.MULTILINE)
    return (np.array([float(time) * 1e9 for _, time, _ in found]),
            np.array([USES.index(use_of(thread, stack)) for thread, _, stack in found]))


def find_threads(routers: Path) -> dict[Path, str]:
    """The folder in /proc and the name of each thread of the routers whose configs are in `routers`."""
    pids = subprocess.check_output(["pgrep", "--full", re.escape(str(routers))], text=True).split()
    names = {}
    for task in (task for pid in pids for task in Path("/proc", pid, "task").iterdir()):
        with suppress(FileNotFoundError, ProcessLookupError):
            names[task] = (task / "comm").read_text().strip()
    return names


def read_threads(names: dict[Path, str]) -> Threads:
    threads: Threads = {}
    for task, name in names.items():
        with suppress(FileNotFoundError, ProcessLookupError):
            counts = np.array((task / "schedstat").read_text().split(), float)
            threads[int(task.name), name] = counts / (1e9, 1e9, 1)
    return threads


def read_core_ticks(cores: set[int]) -> Array:
    """All ticks, those idle while a thread waited for a disk, and those that a hypervisor took."""
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    names = {f"cpu{core}" for core in cores}
    ticks = np.array([row[1:9] for row in rows if row[0] in names], float).sum(0)
    return np.array([ticks.sum(), ticks[4], ticks[7]])
