# Checking that no loss lasts beside room

**The problem.** Drawn schedules passed while networks of three routers lost most of their traffic for good. They have no surge of one pair, no rates stated on some links only, and no prefix with two owners.

**The design.** `tests/sim/load/drawn_stories.cpp` draws two or three ways with unequal rates, and up to four faults or surges. A story is kept if a calculation on its final state finds room at 80% load. From 5 s after the last step, at most 0.1% may be lost.
A twin network that starts in the final state was the other choice of judge. It shares the routers' faults, and cannot know what a link used to carry.

Of the first 400 stories, 27 failed on 0.9.0. Now 5 do. Of 600 fresh ones, 40 failed before and 12 do now. Four of those 12 had passed: seeds 2180, 2316, 2340 and 2382 lose 0.1 to 1.6%. These runs judged 10 s each.

**What it found in the fixes.** A lossy way round that counted as none, a need foreseen for a hop that no traffic took, and [a shrunken link that lay idle](bug-shrunken-link-lies-idle.md).

**A second tracing** found [links that the traffic would not take](bug-way-round-judged-by-unused-links.md), [wrong returns](bug-shrunken-link-returns-wrongly.md), [slight shrinking](bug-slightly-shrunken-link-kept.md) and [wrong needs](bug-lossy-link-needed-wrongly.md).
Of 1,000 fresh seeds from 5001 on, 18 failed before and 12 do now. Four of those had passed: 5008, 5048, 5352 and 5522.

**A third tracing** found [shrunken links that were not shared](bug-shrunken-link-not-shared.md) (5008, 5352), [harmless links that were left](bug-harmless-link-left-for-a-small-way.md) (5048, 5522) and [a tie of prices](bug-highest-prices-tie.md).
Of 1,000 fresh seeds from 20001 on, 11 failed before and 7 do now, of which 20339 and 20381 had passed and lose 0.3 and 2%. Changes to grades and rates came in between too.

| What is left | Seeds |
| --- | --- |
| The way to the neighbour crosses a far larger overload, which the traffic would miss | 5601, 10846 |
| A trial fails on a thin link before the traffic has reached another owner, it seems | 20923 |
| The way round has a fault that is graded late, or that no traffic shows, and only that would move routes on to a third | 5861, 5941, 7288, 20912 |
| A harmless link is kept for an overload on its way round, while a thin link after it loses | 5367 |
| A link shrinks before it has carried its traffic for 3 s, and by under a fifth | 5852 |
| Prices settle late among thin or shrunken links | 5934, 6174, 6419, 20143 |
| Not traced | 20339, 20381, 20812 |

Keeping a returned link while both ways have a price mended two seeds of 2,000 and broke one. On one such story it lost 1.1% against 0.8%. It is in `experiments/left-to-prices/`.

**What it leaves out.** TCP is only a surge, never the judged traffic. Ways share no link. Legacy routers are not expected to pass over a sound way that is thin.

**A fourth tracing** took the 23 failures of seeds 31001 to 34000. It found [overloads that the traffic would miss](bug-link-kept-for-an-overload-it-would-miss.md) and [slight losses beside other faults](bug-slight-loss-beside-other-faults.md). Seeds 5601, 7288, 10846, 20381, 20812 and 20923 of the table then passed.
Of 1,500 fresh seeds from 40001 on, 11 failed before and 7 afterwards. 40700 had passed: its 3% are graded after 12 s, and its traffic then tries a way of unknown rate.
Of 1,500 more from 50001 on, 7 failed before and 6 afterwards, of which 51038 and 51368 had passed. Both flap alike on either build, at other times.

| Also left | Seeds |
| --- | --- |
| An idle, thin way hides a third with room | 31972, 32957 |
| Two lossy links take turns, and the one that has also shrunk gets the traffic for some seconds | 32348, 32528 |
| A lossy link is kept for an overload of its other direction, or of a link beside it | 31584, 33391, 40300, 41376 |
| A link that loses 40% is needed twice, before prices have spread its way round | 20339 |
