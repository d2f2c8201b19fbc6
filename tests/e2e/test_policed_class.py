"""An underlay that polices one class of a link, between legacy routers."""
import time

import pytest

from routers import wait_for
from test_link_faults import VOICE, Stream, build

pytestmark = pytest.mark.root


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a paced class changes no cost")
def test_legacy_routers_leave_a_link_that_polices_a_class_below_its_traffic(network):
    a, b, c = build(network, "ab ac bc", mode="legacy")
    c.drop_data(a)  # Until the class has its pace, or its first losses might cost the link out by chance.
    bulk = Stream(a, b, 8)
    first = Stream(a, b, 6, tos=VOICE).run_for(500)
    b.drop_data(a, "ip dscp ef limit rate over 200/second burst 10 packets")
    wait_for(lambda: (port := a.port(b))["rate_mbps"] and port["status"] == "up", "the class to be full")
    c.mend()
    wait_for(lambda: a.port(c)["status"] == "up", "the way round")
    time.sleep(2)
    owed = Stream(a, b, 6, tos=VOICE)
    first.stop()
    time.sleep(2)
    sent = owed.stop()
    bulk.stop()
    time.sleep(1)
    if owed.received() < sent:
        pytest.fail(f"{owed.received()} of {sent} packets arrived")
