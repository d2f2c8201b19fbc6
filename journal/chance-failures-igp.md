# Tests of boxes and borders that failed by chance

One failing test refuses a whole run of CI, and the host's speed varies twofold. So the tests in `tests/e2e/igp` and `tests/e2e/bgp` were run on five cores with 12 workers or more, over four times as densely as in CI. Six passes of all 177 small ones had no failure. Repeating single tests found two faults. After the changes below, seven passes with 18 workers had none.

| Test | Before | Cause | After |
| --- | --- | --- | --- |
| `…share_a_borders_long_frames` | 3 of 60 failed | The test's own TCP | 0 of 60 |
| `…one_of_four_equal_links_spares_most_other_flows` | 3 of 105 | Bursts of loss in the router | See below |
| `…leaves_a_frozen_boxs_traffic_with_the_igp` | Once in CI | Not found | Waits for a calm host |
| `test_frrs_aggregates_hide_no_customer` | Mended earlier | FRR | 0 of 100 |
| Areas, unnumbered links and drawn maps | Mended earlier | They raced the IGP | 0 of 400 |

## Long frames

The test asks that frames cross the devices with a mean of over 3,000 bytes. BBR sizes its frames by its pace, and on a slow host sent two segments in each: 2,900 to 2,950 bytes. The runs that passed had 4,600 to 31,000.
The sender now uses Reno with at least 16 segments, and the mean is 27,000 to 40,000. The bound is unchanged.

## A large flow among small ones

The test failed if over 38 of 64 small flows lost any packet in 3 s. The first guess was a stall, and one of 150 ms did fail 11 of 32 runs. But 2 of 80 failed with none.
The lost packets were consecutive. The large flow's losses take the tunnel's one pace below what the small flows need, and the queue then drops those too, for up to 0.3 s. The worst run lost 8.6% of their packets, where the IGP alone is computed to lose 18%.

| Change to the queue | Simulated runs of 100 that hurt over 16 flows | Real routers |
| --- | --- | --- |
| **None** | 19 | 2 of 80 fail |
| Beside a large flow, one is light after 60 ms without a packet, however many are | 16 | |
| Beside a large flow, every other is light (`experiments/spared-small-flows`) | 1 | A close variant: 0 of 60, and 1 of 60 with the stall |

The last row costs more than it gains. With 32 TCP flows in place of the small ones, the median delay rose from 0.14-0.23 s to 0.37-0.57 s, in four runs each, since nothing tells them to slow down. The cure is a pace that one full member does not set, which is open as K80.

So the test was replaced, and it is **not** as strict in one respect: it forgives a short burst. `Lag.ALargeFlowStillCostsManySmallOnesAPacketAtTimes` now holds that fault in virtual time, as an expected failure with a ceiling.
In two respects it is stricter. The small flows must lose under 18% in all, where 59% could pass before. And in one of the three seconds at most 12 flows may lose anything, which a steady loss of 4% breaks, as it broke the old bound. Without the rule that drops large flows first, it failed 4 runs of 4, with 42 to 53% lost.
An independent model-run check read the change and approved it, with the doubt that two bad seconds can now pass. Asking for two good ones was declined, since a burst can straddle a second's end.

## Deadlines of a second or two

The frozen box's test gives `plantain-watch` 2 s for what takes it 0.7. It failed once in CI, which kept no logs, in a run where two other tests got a fraction of their usual throughput. It passed 400 runs here with 20 workers, and no race was found in the watcher. A stall of the host is one possible cause. Another is that the set-up awaited the IGP's routes to loopbacks only, and an earlier run had once found none to a customer. It now awaits those too, though they were late in none of 600 runs. Neither cause is shown.

One guess was Linux's lock on routes, which all namespaces share. A probe did wait up to 2.8 s for it. But the long waits came as a run of pytest ended and freed hundreds of namespaces at once, which in CI happens only between stages.

These tests have a second or two to spare, and ran among all the others. They now wait for a calm host and run alone, with their limits unchanged:

- five of `test_stock_upgrades.py`, on how soon a box gives up or resumes a prefix;
- three of `test_bgp_example.py`, on how soon BGP leaves a border that has ended;
- `test_no_route_changes_when_a_router_restarts_or_stalls`, whose stall of 1.2 s must stay under the router's wait.

They passed five runs each on those crowded cores, and add about two and a half minutes to CI. The test of the source check also read a counter without waiting for the last packets to be counted.

A shell that exits makes Linux wake the stopped processes of its jobs. That failed three runs of the frozen box's test at once, and was no fault of either.

## With stalls

The small tests that stop no router themselves were also run with all routers stopped for 0.3 s every 1 to 4 s. One of 378 failed: in `test_a_tunnel_keeps_to_its_own_address…`, a box carried 94.98% of a second's traffic, where 95% is asked. That test is unchanged.

## A check that could hardly fail

In `test_boxes_deliver_what_the_igp_does`, the IGP loses everything after the silent cut, so any result passes there. Only the comparisons at full load and through a member's failure say much.
