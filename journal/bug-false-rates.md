# A delay or a blip was taken for a full link

**Found by** independent model-run tests of the links, of the tools, and against a record of packets.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One voice call that overtook by 40 ms cost 36 to 95% of 20 Mbit/s. | One least delay served all classes. | Each has its own, and a round ends in the class in which it began. |
| A delay that swung by 60 ms cost 49 to 83%. | Any trial during which it fell was a cure, and each confirmed a lower rate. | A mild delay gets one gentle trial, and must then be exceeded by a quarter to count again. A true queue can be made longer; a route cannot. A delay that rises during a trial unconfirms the rate. |
| A step from 20 to 290 ms lost packets for 3 s. | The step's gap was in the rate, and the trial went slower twice. | A delay that is not growing is mild. |
| A receiver's clock that was being slewed cost 3 to 12%. | Only 200 ppm of drift was allowed, and PIE dropped during each trial if a capacity was set. | A delay counts only as far as it lengthens the round trip. What waits behind an unproven pace is never PIE's. |
| 0.3 s of loss left a pace that dropped 15 to 46% of a rise 3 to 9 s later. | An unconfirmed pace was kept for 10 s. | See [stale rates](bug-stale-rates.md). |
| A policer on voice throttled every class. | One pace for all, within which voice goes first. | A class that loses while lighter ones do not gets a finder and a pace of its own. A pace that the default class never met is dropped once it holds that class for 100 ms. |

**Failed attempts.** Taking the peak delay from a trial's rounds missed it on a long link, where the first round trip has none. Raising only the baselines of the classes
in the last round left the others to start trial after trial. Calling a delay mild by one round's growth let a deep queue pass for a route, until a rise of 100 ms more revoked that.

**Tests.** `Guess.*` in the model. The first five cases lose nothing on real routers; the policer was tried only in the model.

**Cost.** A link that fills slowly queues a quarter more before its rate is confirmed. A class with its own pace has no PIE, only the 500 ms limit.
See also [other limits on a class](bug-class-limits.md) and [the campaign](link-campaign.md).
