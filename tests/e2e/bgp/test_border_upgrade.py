"""A border is switched from the released router to this one."""
import pytest

from borders import CUSTOMER, NEAR_NORTH
from test_bgp_tables import INTERNET, borders, leaves_by
from test_wrong_exits import enter_at_south

pytestmark = pytest.mark.root
__all__ = ["borders"]


def test_a_border_that_is_upgraded_gives_its_upstream_nothing_in_between(borders, released):
    south = borders.routers["south"]
    borders.add_prefixes("north", *INTERNET)
    enter_at_south(borders)
    south.stop()
    south.bin_dir = released("0.10.0")
    borders.start("south")
    leaves_by(borders, "first")
    south.stop()
    in_between = borders.send("customer", CUSTOMER[0], NEAR_NORTH[0], patience=1)
    south.bin_dir = None
    borders.start("south")
    leaves_by(borders, "first")
    assert in_between == {}
