"""Real TCP on links whose capacity is not stated (rule L6). The verdicts rest on counters, not on times."""
import pytest

from routers import wait_for
from test_link_faults import build, expect_never_costed_out

pytestmark = pytest.mark.root

MBPS = 20


@pytest.mark.parametrize("limit", ["a queue of a second", "a policer"])
def test_tcp_teaches_a_link_its_rate_and_takes_it_not_down(network, limit):
    a, b = build(network, "ab")
    if limit == "a policer":
        b.drop_data(a, f"limit rate over {MBPS * 125_000} bytes/second burst 100 kbytes")
    else:
        a.shape(b, MBPS, "latency 1000ms")
    b.serve("iperf3", "--server", "--forceflush")
    a.serve("iperf3", "--client", b.address, "--parallel", "16", "--congestion", "cubic", "--time", "60",
            "--forceflush")
    wait_for(lambda: abs((a.port(b)["rate_mbps"] or 0) - MBPS) < MBPS / 4, "the rate to be learnt")
    before, arrived = a.port(b)["link"], b.port(a)["counters"]["bytes_in"]

    def let_arrive(count):
        wait_for(lambda: b.port(a)["counters"]["bytes_in"] > arrived + count, "TCP to go on")

    let_arrive(8e6)
    expect_never_costed_out(a, b)
    # A policer's bucket makes one search for a higher rate cost up to 2,000 repairs, so the share needs more.
    let_arrive(20e6)
    after = a.port(b)["link"]
    assert after["queue_drops"] > before["queue_drops"]
    assert after["repairs"] - before["repairs"] < (after["datagrams_sent"] - before["datagrams_sent"]) / 4
