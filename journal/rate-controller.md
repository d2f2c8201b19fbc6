# One rate controller that does not wait for its answers

**The problem.** The [rate finder](congestion.md) had grown by a special case for each bug, to 713 lines. The [link campaign](link-campaign.md) still failed 7% of its seeds,
and a full link behind a policer or a deep queue could collapse. Nothing capped what was in flight.

The campaign alone is a poor judge: with no rate control at all it fails little more often, while full links deliver half. So `link_suites` has three more suites: full links, links with room, and flows that respond to loss and marks.
A new design had to pass the tests of what users see, and be no worse on all four.

## The designs

| | Idea | Outcome |
| --- | --- | --- |
| Trials (0.8.0) | Slow down until the answers show whether the symptom ends. | A wrong guess costs round trips, so every kind of wrong guess got a rule of its own. |
| A lease | The receiver counts bytes. Cut, check, then rise along a cubic until the pace ends. | A quarter of the size and better on full links, but the campaign failed 167 of 2,400 against 179, and 26 tests broke, ten on class limits. |
| Dips (kept) | Slow down for a planned time, rise again at once, and judge the dip when its answers come. | A wrong guess costs the same on any link, so most are simply allowed. |

[experiments/rate-controllers](../experiments/rate-controllers/README.md) has the two that lost. The rules that set a class apart stayed, and give it the same controller, so class limits need not be configured.

## The steps

On the seeds used for tuning: 1,200 of the campaign and 300 full links. Chance moves the first figure by half a point. Most steps joined several changes, which were not measured apart.

| Step | Campaign fails | Full links under half | Link tests that fail |
| --- | --- | --- | --- |
| Trials | 7.3% | 14% | 0 |
| Dips, first version | 6.2% | 5.3% | 16 |
| Give up what cannot arrive in time; answers shorten the trickle; what was overtaken is no loss | 4.3% | 0.7% | 16 |
| A dip that fails or tells little ends an unproven pace | 7.3% | 8.7% | 16 |
| Only if no overrun is left to explain; a least length for dips; the cap on what is in flight | 6.3% | 2.7% | 8 |
| Repairs and first attempts take turns, or a dip has nothing to judge by | 7.3% | 2.7% | 4 |
| An answered poll opens the cap; the pace also grows with time | 5.3% | 5.0% | 3 |
| It grows only for a backlog that stands | 4.8% | 4.3% | 7 |
| The dip lasts while reports cannot describe the gaps; the busiest class gives the queue; the trickle leaves room for reports | 3.9% | 1.3% | 4 |
| Rounds no longer lengthen with the jitter (3.5% alone); older rounds of a symptom fade | 3.4% | 2.3% | 8 |
| With the new rules for health; a queue with no known rate takes packets for 750 ms, not 500 | 3.1% | | |
| A delay that falls faster than a queue can ends sureness for a second | 3.0% | | 0 |

Changed alone from 3.9%, none of these helped beyond chance: a long queue of 60 ms (4.3%), faster growth (4.1%), an unsure rise of 40% (3.8%), and setting no class apart (3.6%).

## On fresh seeds

From seed 50,001, against 0.8.0. The new side includes the new rules for health, which account for most of the change in verdicts.

| | Trials | Dips |
| --- | --- | --- |
| Campaign, 2,400 seeds: failures; packets lost in each | 6.6%; 17.5 | 3.5%; 6.8 |
| 480 links with room: mean loss; a false rate | 7.6%; 9.4% | 3.3%; 4.6% |
| 120 runs of responsive flows: use; repairs | 94.4%; 4.2% | 97.3%; 1.4% |
| The same: voice's added delay at p90, median and mean | 3.8 and 25 ms | **6.5 and 31 ms** |
| 300 full links: use; under half | 81%; 14% (tuning seeds) | 90%; 1.3% |

Voice is the one figure that got worse, probably since a sure pace is nearly always a little above the rate. It was accepted for the rest.

Two later attempts were dropped. Proving a rate as soon as a higher pace fills the queue again gave 11% of links with room a false rate.
Pacing a flood however little of it arrives mended most of `impairments-small` by itself, but left 9 of 200 seeds failing beside the fix in the verdict on shrunken links.
So a link below 0.5 Mbit/s is not paced.

## Wrong guesses

- **That a trickle of a tenth is harmless.** On a slow link reports took all of it, no data was answered, and the cap never opened.
- **That the loss in the part which a report describes tells what arrived.** Repairs were most of what was sent, and a policer of 200 Mbit/s was found at 3,000. Such a round now keeps the last finding.
- **That the slowest class gives the queue.** One old sample of voice made a drained queue look standing, and TCP then kept 100 ms in the underlay.
- **That a surplus should always raise the pace.** On a long link it comes after the backlog has gone, and the next bursts overflowed a short queue.
- **That a link's own loss should be forgotten once it is too high.** It went from 60% to 0 on a link that lost 40%. It now falls to what was seen.
- **That one dip proves a link full.** At 10% random loss a dip can lose nothing by luck, and the link's grade came late.

## What remains

The sender counts bytes from acknowledgements, since a neighbour of 0.8.0 states none. It is blind while reports cannot describe every gap; a count from the receiver would end that.
A link with no pace has no cap but its silence. On a slow link a gently wavering delay can still pass for a queue, and keep an old rate. With 16 workers on 1 Mbit/s and 300 ms, polls for overdue answers take a quarter of the link.
