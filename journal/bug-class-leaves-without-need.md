# A class left a link that had room for it

- **Found by** an independent model-run test of [rule C6](bug-class-stays-on-a-full-path.md). 0.9.0 has no such rule.
- **It showed** in two ways. After one surge of 0.7 s, voice stayed off a link that bulk traffic kept full, and lost 5 to 8% on a thin spare. And a lone TCP flow in a class was thrown onto the spare again and again, for 15 Mbit/s in place of 17.5.
- **Cause.** A heavier class was named at its first refusal, and until the price fell, though others held the price up. Lighter classes went by the price alone, which TCP raises on any link.
- **Fix.** Every class must be named, and that takes over 2% refused in four readings in a row. The name ends when something else seems to keep the link full: the class has under half of the traffic, or a queue still stands, and drops a little, 1.5 s after it began to give way. A return that fails is tried again after a minute.
- **Wrong first tries.** One reading was enough to fail a return, and a transfer's usual drop then did. Without the rule for a standing queue, a slow start named the class for as long as its transfer lasted. A queue alone is not enough: on real routers a flood's queue drained so slowly that the class returned in 3 of 6 runs.
- **Tests.** `FullClass.ReturnsAfterASurge…`, `FullClass.SeldomTriesALink…` and `FullClass.StaysOnALinkThatOnlyATransferFills`. On real routers voice now loses nothing, and the transfer gets 17.5 Mbit/s.
- **Cost.** A class that is too large for a link which others also keep full loses packets at each trial. An excess of under 2% stays, and so does any class on a link of 0.9.0.
- **Left.** A few large flows still go back and forth (`FullClass.StillKeepsReturningIfItHasOnlyAFewLargeFlows`). One that fits on no path loses 30% on a thin spare, where it lost 13% by staying.

## Faults of that fix

An independent model-run test of it found three.

- A class in bursts of 0.25 s was never named, and lost 7.3%. Readings now count together across a pause after heavy loss, and it loses 2.0 to 3.5%, about as before the fix. That was measured on real routers, and has no test.
- A class with under half of the traffic loses packets in its first trial, past 2 s (`FullClass.StillTriesToReturnAtOnce…`).
- Any class loses its excess on a full link of 0.9.0, as it did in that release.

It also found that an `avoid` class keeps to a link that has shrunk by a fifth, as on 0.9.0 (`FullClass.StillKeepsToALinkThatHasShrunk…`). No fix was tried.
