# Telling a lossy link from a clean one

## The problem

A link that loses 1% breaks the 99.9% promise as surely as a dead one, and it must be caught within
about 1,000 datagrams. Once it is costed out it carries only beats, 67 a second. At 1% loss a whole
second of those is clean half the time, so a rule such as "clean for a second" would put traffic back
on it again and again. Yet after a real repair the link has to be back well within the 5 s of the
spreading promise. Passive counting cannot do both: trusting a link needs some 1,500 clean datagrams,
which is 22 s of beats.

## Options

1. **Loss rate over a sliding window.** Dropped on paper, for the reason above.
2. **A leaky bucket that condemns on the second loss within 2,000 datagrams.** On paper a link with a
   harmless 0.01% loss meets that after 18% of its losses, which on a busy link is every second.
3. **A cumulative-sum test with probes on demand** (chosen). Any loss opens a score and asks the
   neighbour for 20 beats in place of one, a quarter of them full size. The same score damps flaps
   (a flap is one incident) and catches links that drop only large datagrams, so there is one mechanism.

## Tuning, and two wrong guesses

The first weights came from the likelihood ratio of 1% against 0.03%: 360 per loss, condemned at 1,100,
which takes four losses. A virtual-time test then took 8.2 s to cost out an idle link at 1%, against its
limit of 8 s. We blamed the weights, and a Monte Carlo run of `LossMeter` alone (20,000 trials, loss both
ways) did show them too slow:

| Weights | Link | Datagrams to condemn, p50 / p99 | Still trusted after 1,000 datagrams and 2 s |
| --- | --- | --- | --- |
| 360, four losses | idle | 500 / 1,491 | 3.27% |
| 700, three losses | idle | 372 / 1,031 | 0.58% |
| 360, four losses | 1,000 datagrams/s | 790 / 1,840 | 0 |
| 700, three losses | 1,000 datagrams/s | 612 / 1,313 | 0 |

We took 700. What remains is close to the Poisson limit (1,000 datagrams at 1% hold fewer than three
losses 0.3% of the time), it needs a nearly idle link, and it harms only if one of that link's few
packets is lost in the moment left. Two losses would be faster still, but one silent cut already shows
as two incidents (the gap in beats, and later the gap in data), so every repaired cut would be damped.

The test still took 8.2 s. With its seed the first loss is datagram 529, 7.9 s in, so it had been timing
the dice. It now demands, with the same seed, a verdict within 500 ms of the first loss and before 1,000
datagrams.

## What the simulator then found

- **Damping outlasted the promise.** With 20 probes a beat and a 750 ms pause, a mended link came back
  after 2.5 s. We had reasoned that this was harmless, since a damped link stays the last resort. It is not
  when the *other* way is really lossy: both carry the same penalty, and traffic stayed on the wrong one.
  Probes now run at 3,200 a second after a 400 ms pause, and the link is back in use within 1.7 s.
- **A link that drops large datagrams never synced**, because the same full summary was sent for ever.
  Flooding now keeps to 548 bytes after a timeout. (Keying that on the lossy verdict failed: only the
  receiving end has it.)

## Reordering that never stops

A check on real machines, whose underlay held a tenth of all packets for 10 ms and lost none, saw links declared lossy over and over, and
two destinations fall under 99.9%. We had taken the least number of open gaps over four beats for the number lost. On such a link some gaps
are always open, so that number wanders, and each rise was a loss. The probes that it set off made it worse. Our own scenarios missed it, because
the lab holds a reordered datagram for 3 ms at most, and does not count it a false alarm when an impaired link is costed out.

Now a gap is lost only if it was open three beats ago and still is. For beats that is exact, from the replay window. Forwarding has no clock
and reports only how many gaps have closed, so there we take all of them for old ones. That never invents a loss, and hides at most as many
as are reordered in three beats, once. The same bound would not do for beats: starting the probes would hide the very losses that they are to find.
A datagram over 45 ms late still counts as lost.

## What it costs

- A link that loses 0.1% is now costed out too, after a median of 2.5 s when busy and 14 s when idle
  (it was 19 s and 866 s; 20 trials each). At that rate it goes in and out. That is the edge of the promise,
  so we accept it.
- Each repaired cut is followed by some 700 probes each way.
- If every link is lossy, probing would be 3,200 datagrams a second on each. So a link already condemned
  is probed only once it has been clean for 400 ms, and only until the next gap.
- Overflow of the router's own socket looks like loss. The kernel's drop counter tells them apart; while
  it rises, real loss on that router's links goes unnoticed.
- A hub cannot probe all its ports at once. One that is refused probes lets a link back after 700 ms with no
  loss, so a really lossy link among many damped ones may lose one more packet; see [simulator.md](simulator.md).
