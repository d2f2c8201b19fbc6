"""A border goes back to 0.10.0, as docs/guide/bgp.md says."""
import signal

import pytest

from borders import Borders
from routers import wait_for

pytestmark = pytest.mark.root


def test_the_commands_for_converting_leave_none_of_the_routers_routes_or_rules(network):
    """0.10.0 would keep the routes that refuse the other borders' loopbacks, and BIRD's iBGP stay down."""
    borders = Borders(network)
    north, router = borders.hosts["north"], borders.routers["north"]

    def left():
        listings = north.sh("for v in -4 -6; do ip $v rule; ip $v route show table all; done")
        return [line for line in listings.splitlines() if "proto 112" in line]

    wait_for(lambda: "10.255.0.2" in dict(borders.installed("north")), "the route to south")
    router.process.send_signal(signal.SIGINT)
    router.wait_for_exit()
    assert any(line.startswith("unreachable 10.255.0.2 ") for line in left())
    borders.run_from_page("north", "Converting")
    assert left() == []
