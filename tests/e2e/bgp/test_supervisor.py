"""A border's installed routes go when its router dies or stands still, so that BGP fails over."""
import os
import signal
import subprocess

import pytest

from routers import wait_for
from test_bgp_tables import borders

pytestmark = pytest.mark.root
__all__ = ["borders"]


def supervisor_of(process, other_than=None):
    found = set()

    def is_found():
        listing = subprocess.run(["pgrep", "-xP", str(process.pid), "plantain-watch"], capture_output=True)
        found.update({int(word) for word in listing.stdout.split()} - {other_than})
        return found

    wait_for(is_found, "the supervisor")
    return found.pop()


def wait_for_installed(borders, count):
    wait_for(lambda: len(borders.installed("south")) == count, f"{count} installed routes")


def test_a_supervisor_that_was_killed_is_replaced_and_outlives_the_services_stop_signal(borders):
    south = borders.routers["south"]
    first = supervisor_of(south.process)
    os.kill(first, signal.SIGKILL)
    os.kill(supervisor_of(south.process, other_than=first), signal.SIGTERM)
    wait_for_installed(borders, 4)
    south.kill()
    wait_for_installed(borders, 0)
