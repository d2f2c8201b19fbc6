"""Real routers are judged by deadlines, which mean nothing while a hypervisor gives their CPU to others."""
import os
import subprocess
import time
from pathlib import Path

import pytest

MOST_STOLEN = 0.1
STEAL = 7  # Its place among the times in /proc/stat.


def cpu_times():
    return [int(word) for word in Path("/proc/stat").read_text().split()[1:STEAL + 2]]


def stolen_share():
    """Only a busy core can be stolen, so this keeps them all busy for a moment."""
    before = cpu_times()
    spinners = [subprocess.Popen(["timeout", "0.5", "sh", "-c", "while :; do :; done"])
                for _ in os.sched_getaffinity(0)]
    for spinner in spinners:
        spinner.wait()
    spent = [after - first for after, first in zip(cpu_times(), before)]
    return spent[STEAL] / sum(spent)


class Patience:
    """Waits only before a test. Nothing is run twice, and when patience ends the test runs anyway."""

    def __init__(self, seconds):
        self.seconds = seconds

    def await_calm(self):
        while self.seconds > 0 and stolen_share() > MOST_STOLEN:
            time.sleep(5)
            self.seconds -= 5


def on_calm_host(test):
    """For a test that a stall of a second would fail."""
    return pytest.mark.big(pytest.mark.usefixtures("calm_host")(test))
