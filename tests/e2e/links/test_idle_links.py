"""Rule F14 on real routers: an idle link's workers sleep, and it is still watched."""
import time

import pytest

from routers import wait_for
from test_link_faults import build

pytestmark = pytest.mark.root


def reports_in_a_second(a, b):
    before = a.port(b)["link"]["reports_sent"]
    time.sleep(1)
    return a.port(b)["link"]["reports_sent"] - before


@pytest.mark.parametrize("workers", [1, 2])
def test_an_idle_link_rests_and_its_blocked_data_port_is_found(network, workers):
    a, b = build(network, "ab", workers=workers)
    wait_for(lambda: reports_in_a_second(a, b) == 0, "the link to rest")
    b.drop_data(a)
    assert reports_in_a_second(a, b) >= 5
    wait_for(lambda: a.port(b)["status"] != "up", "the link to be left")
    b.mend()
    wait_for(lambda: a.port(b)["status"] == "up", "the link to return")
