# Prices rose too slowly, outlived their cause, and kept steady traffic moving

**Found by** independent model-run tests of routing and of a recorded run.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A link of 2 Mbit/s dropped for good, at a price under 5. | Only a count of bytes beyond doubt moved a price, and on a slow link the doubt exceeds the margin. | A long queue or a drop ends the doubt. |
| A pair's floor gave way after 3 to 4 s. | Steps were in proportion to a small error. | Rises that bring an overloaded link no relief grow 2.5 times each, and stop where the floor should leave 90%. |
| Drops came back every few seconds. | A fall could let in more than there was room for. | None may overload the link, even if all of its load answers. |
| A mended link lost 13% from 2 to 5 s. | Six prices in series fell by 0.3 a step. | A price ends if good news has just settled and left its link under half full. |
| A steady 93% overflowed links. | Other links' rises looked like no answer, so gains grew. | The gain starts again after any relief, and a link that keeps up rises by 0.1 at most. |

Mean loss from 2 s after the surge or the repair, in the simulator, over 4 seeds before and 8 or more after:

| | 0.7.0 | Now |
| --- | --- | --- |
| A pair's quarter is 110% of 1, 2 and 5 Mbit/s | 1.7, 1.4, 0.46% | 0.10, 0.05, 0.03% |
| It is 150% | 0.65, 0.27, 0.35% | 0 |
| A ring of seven is mended | 3.9% | 0.03% |
| Three equal ways at 88, 93 and 96% | 0.02, 0.58, 1.2% | 0, 0.03, 0.45% |
| Four at 93% | 0.34% | 0.15% |
| Three unequal ways at 90% | 0 | 0.12% |

**Tests.** `Repricing.ASlowLinkThatDrops…` and `Repricing.PricesInSeries…`.

**Cost.** The last row: a surge to 90% of unequal ways could lose until 3.7 s, where it had ended by 1.8 s. In the model of `capacity-50` at a load of 2.1, 0.05% of the traffic moves each second, against 0.02%, with 0.8 reports against 0.1.

**What went wrong first.** Growing every rise of a link with a queue made links that share a load race each other, and lost more than before at 88 to 93%. The constants were then chosen on these cases, so expect others to do a little worse.

`tests/e2e/routing/test_balanced_faults.py` strikes 150 drawn networks at 70% of their room with three faults each. Three lose more than 0.1% after 2 s, at most 0.8%; on 0.7.0 three do too, at most 3%.

What this left is in [the sequel](bug-load-pushed-back-and-forth.md).
