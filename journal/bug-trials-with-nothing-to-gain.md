# Trials that had nothing to gain

**The problem.** Stories on three real routers showed [the trials](link-trials.md) to be worse than 0.10.0 in four ways. The drawn stories had missed them: their links lose 3% or 40%, and carry no voice beside bulk.

| Story, on real routers | 0.10.0 | Before | Now |
| --- | --- | --- | --- |
| A link shrinks, and its roomy way round loses 15% | 0 | 10 to 14% lost | 0 |
| A link loses 12%, and others fill its way round for every other 3 s | 0.04 to 0.5% | 7% | 0.3% |
| A sound link overflows with a shrunken one's traffic: its own voice's median delay; the bulk's loss | 15 ms; 16% | 126 ms; 0 | 5 ms; 13% |
| A starved hub with 20 spokes: healthy links costed out | 25, 22 | 45 to 95 | 42, 22 |

Each "now" is one run, or two. All four were one mistake: a link paid for a trial that could spare nothing.

**Hidden loss.** A link that loses 8 to 32% on a short round trip is left as a precaution, and repair would have delivered everything. It still waited for bursts to pass and for faulty heirs to leave, and retried every 2 s.
It now returns at the first report of an overflow, and stays for a minute. Using the likely harm to decide on leaving at all was the first idea. It was not built: loss in bursts is graded alike, and does reach customers.

**Voice.** Default routes move all classes together, and routers know no delays unless a class asks for them. So a sound link that serves voice is not left. That gives up the bulk's gain, even where the way round is short.
Leaving, and coming back if a link of the way round then floods a long round trip, would keep both. It has not been tried.

**No way round.** A link with none is not left for shrinking. That needs the owners of all prefixes, so with tables too large to sweep in time it is left as before.

## What the new stories found

`load_stories harsh` adds losses of 15% and starved routers.

| Fault | Lost | Change |
| --- | --- | --- |
| A lossy link that was left while idle never returned, whatever traffic came later. | 46% | The guard for idle links is gone. |
| What an heir lost during a cut of the link passed for other traffic's loss. | 97% | No baseline is taken within 0.5 s of the link's being avoided. |
| An idle direction stayed a last resort, since its heir had once been full and now had "far more than the link ever had". | 90% | That excuse holds only for an heir that is still full, and not for a last resort. |
| A link that had ceased to be a last resort lost its price, and overflowed at its mend. | 0.35% | It keeps its price while it is out as harmful. |
| TCP that already filled a sound link got it left for an overflow (seed 864 with transfers). | | Only a link that had room, and whose traffic does not ease. |
| So did TCP that came with the faulty link's traffic, and lost 5 to 16% by turns (seed 2). | | It must lose over 10% throughout. |

## An upgraded source among nearly full ways

A link that is out was sought as a detour only once the others' prices reached 5, and counted as 6 long. Contested prices take seconds to climb so far. Each row is 72 hard stories with three draws of timing.

| Build | Late | Lasting | Thousand packets lost |
| --- | --- | --- | --- |
| As it was | 156 | 27 | 347 |
| **Sought at 1.5, and 2.5 long** | 141 | 20 | 335 |
| Sought at 0.5, and 1 long | 150 | 20 | 340 |
| A link that returns for need takes its way round's price, up to 5 | 152 | 28 | 346 |
| The same with no limit, and a deserted link keeps its way round's price | 152 | 27 | 343 |

Leaving then costs a pair little, so waiting for prices buys less than it did. A wait of 2.4 s also broke recovery in the saved schedule 7000914.

| The wait for prices, with the other changes here | Late | Lasting | Thousand packets lost |
| --- | --- | --- | --- |
| 2.4 s if traffic has begun to fall; none if two thirds are lost | 136 | 26 | 333 |
| None if half is lost | 126 | 23 | 323 |
| Always 1.2 s | 123 | 22 | 325 |
| **Both** | 115 | 25 | 313 |
| None if a third is lost; none for any shrunken link | 120; 118 | 27; 27 | 315; 319 |

Three more bundles of rules changed nothing, on those and 13 harsh stories: 41 runs of 255 lasted without them, and 40, 41 and 41 with them. They are in `experiments/more-trial-rules`.

- No leaving while a link of a steered way round loses too.
- That, with cautious falls and the kept price.
- Loss counted across lulls; a low learnt rate as a cause; the loss of links that prices fill counted as the link's own; lost polls counted between probes; passing on at the faulty link's own router.

**A surge beside a shared link.** Story 1002175 lost 27% for good in 5 draws of 6. The surge got the shared link left, and then three old figures kept it out.

| Change, each on top of the last | Draws that lose over 10% |
| --- | --- |
| Traffic is no longer taken for TCP once an heir has lost over 10% for 2.5 s | 4 of 6 |
| An heir's earlier loss excuses nothing once its loss has halved | 2 of 6 |
| That also lifts the bar on sharing | 0 of 6, but 4 of 25 others |
| A shared link stays while its heir has no room | 2 of the 25 |

Four of the six other stories that lasted among those 1,200 lose under 1%. In three a price falls for over 5 s before any traffic meets the shrunken link.

## On untouched seeds

**The gains on hard stories did not carry over.** Of 3,000 stories from 5000001, 16 last, against 12 with only the four mends above. Six are new and two are gone, which chance could do. 3% fewer packets are lost in all, and the worst loses 40% on both builds.
Hard stories are chosen for failing on earlier builds, so any change of timing flatters them. Of 600 wide stories 5 last, and of 300 harsh ones 3.

| Left | Seeds |
| --- | --- |
| A shrunken link is needed, and a thin way round hides a third with room | 5002741 |
| Three nearly full ways, of which one is a legacy router's and stays out | 5000639, 5002788 |
| A slightly lossy link leaves for a moment's backlog, and its traffic meets a shrunken one | 5001597 |
| The story takes a sound, thin way for faulty, since it shares a lossy link | Wide 5000024 |

## Rules that were deleted

Of 170 hard runs 26 lasted. Without the wait for prices after a harmful link has left and the unaware other end, 27 did, and 5% fewer packets were lost. Without the stay of a link that prices fill and the mark of a slightly graded link as shrunk, 25 did.
The wait for prices is gone. Without the stay, `test_a_failed_trial_costs_nothing_after_a_second` failed. Without sharing one story lost 19% against 3%, and without three doubts of old figures 30 runs lasted, so those stay.
