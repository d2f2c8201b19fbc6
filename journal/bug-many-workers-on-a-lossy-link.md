# Many workers throttled a long lossy link when traffic began

**Found by** an independent model-run test of the links' fixes. 0.7.0 does not have it.

**How it showed.** Routers of 8 or 16 workers shared an unlimited link of 80 ms that lost 10 to 15% at random. When 6 Mbit/s began, their queues dropped for 1 to 3 s: 7 to 55% of a 4 s run.

**Cause.** Random loss looked cured by a trial, for four reasons.
- The trial's 200 ms ran from its start, so on a long link its first eight datagrams decided it.
- An acknowledgement from before the trial was left out only if it told of a loss.
- A loss shows only by a later arrival, so what is known of each worker ends with an arrival.
- A trial begins when chance has made the loss look its worst, and the result was compared with that.

**Fix.** The 200 ms are of answers. Every acknowledgement from before the trial is left out, and so is one arrival for each worker. The loss to beat is taken two deviations lower.
In the model 9 of 600 runs lost over 0.5%, and none does now.

**A mistake on the way.** Datagrams that were given up in the queue have no time of sending, so their acknowledgements looked old, and the pace stopped rising. They had counted as arrivals before; now they do not count.

**Test.** `Rate.RandomLossOnALongLinkIsNoFullLinkToManyWorkers`. **Cost.** An undecided trial on a long link lasts up to 200 ms longer.
