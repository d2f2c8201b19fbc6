# One state machine for a link's health

## The problem

The `full` suite overloads a sound link for 10 s. 0.8.0 took it for silent in 183 of 600 runs (stalling hosts are not counted), and graded it lossy in 155.
The other way round, a full link hid 10% of random loss, duplicates hid their share of loss, and a neighbour's overflow hid all of it.
Each earlier fix had added an excuse or a hold, and a verdict did not say why it had been given.

## Silence

Each step was measured on top of the one before. The figure is the share of runs with a false silence.

| Step | Silent |
| --- | --- |
| 0.8.0 | 30.5% of 600 |
| Data on any lane is a sign of life, and a lane that others overtake waits 400 ms more if the link has lately lost | 6.7% of 300 |
| And four times the suspect time while it loses | 6.8% of 400; 6.3% without it on the same seeds |
| Any acknowledgement is a sign of life too, and the wait counts from the overtaking | 5.8% of 400 |
| The link's latest round trip counts for every worker; a lane is blamed only for twelve overtaken witnesses, and never under strain; 60 ms under strain | 0 of 600 |

The two middle steps were guesses, and gained almost nothing. Printing the watch's state at each false alarm then showed three causes at once, which the last step mends together:

- With 16 workers each polls a slow link every 200 ms, so its own round trip was 1.6 s out of date.
- One lost answer on a slow link let other lanes overtake three witnesses before the next poll had its turn.
- A flood can starve the answers that share its direction for over a second, while its data proves that the neighbour hears us.

**Cost.** A cut of a strained link is found after 60 ms, not 20. A link that drops all of our class while the neighbour's data goes on is found after 1.2 s, not 0.8.

**Not needed.** We put the receiver's count of bytes on the wire, to prove that our direction delivers. An acknowledgement of anything proves the same, and the rate controller counts at the sender, so the item was removed again.

## Whose loss is it?

A policer at 90% of a steady load and a fibre that loses 10% look alike. Only slowing down tells them apart, so the meter has to lean on the rate controller. All runs here had 0.8.0's, on 200 or 300 seeds.
"Hidden" is the share of 100 full links that began to lose 3, 10 or 30% at random and were not graded within 8 s.

| While the sender may be overrunning the link, charge | Sound, graded | Hidden |
| --- | --- | --- |
| The loss of the better half of the periods, or the controller's own loss if that is more | 39% | |
| The least loss of any 100 datagrams | 46% | 0% |
| The controller's own loss | 10% | 13% |
| The lesser of both after a proof; a class is shut out more slowly under strain | 3.3% | 17% |
| And all loss that is even over the periods, by Pearson's test | 9.7% | 13% |
| Only if it is also slight; without a proof, all slight loss that lasts | 7.3% | 15% |
| Without Pearson's test | 6.3% | 16% |
| A proof counts for 10 s, and "slight" is of the periods that lost (chosen) | 3.3% | 18% |

- Of the 17 hidden in the fourth row, 15 lost 3%. Repair hides that at a cost of 3%, which is less than leaving a full link would cost.
- The fourth row looked like the answer, and left a link with room that lost 2% ungraded for a minute: the controller suspects a slight loss for ever, and never tries it. An old test caught that.
- The lesser of both alone still gave 10%. Of those 30 false grades 22 were no loss at all but a shut-out class: a flood crowded out the voice class's answers for 600 ms.
- No statistic of the losses alone worked. A controller that keeps testing a policer loses something in nearly every stretch, and a slow link has too few datagrams to show how unevenly.

### Beside the new rate controller

It probes more often, and its probes can pass for a few percent of the link's own loss. On seeds 10,001 to 10,300 the chosen row then graded 9.3% of sound, full links, and took 0.3% for silent.

| Change | Sound, graded | What else |
| --- | --- | --- |
| On a proved link, ignore a share under 4% | 4.7%, from 8.3% on seeds 1 to 300 | Hidden rose from 8% to 32%. Dropped. |
| A share under 5% must last 2.5 s | 5.3% | 7 of 10 full links that began to lose 10% were not graded within 3 s. Dropped. |
| On top of that, charge all while repairs keep being lost and 40% is missed | 19%, from 7.5% on 120 seeds | |
| The same only without a proof (kept, without the row above) | 12.5% on those; 12.7% of the 300 as kept | See below. |

A link that shrank to 0.5 or 1 Mbit/s lost 60 to 95% for seconds while the controller neither proved it full nor owned the loss, so nothing was charged. 0.8.0 had graded such links by mistake, which moved their traffic.
`impairments-small.toml` then broke recovery in 195 of 200 runs. The promise outranks the share of false grades, so the last row stays. The cure for both is a controller that finds such a rate sooner.

Six strikes 400 ms apart took 2.0 to 2.3 s to find a dropped class on a full link, so they are now 250 ms apart.

**Left.** Beats wait in an underlay's queue too. Behind one of 0.9 s that TCP fills at once, the far end's timer for beats still ended the session.

One meter now serves all workers. With one each, a sixteenth of a slow link's datagrams decided, and the worst of sixteen counted. Its gain was not measured apart.

## Which transmission came

A repair must keep its body, or its nonce would seal two texts. The options for telling it from the first transmission:

- **The attempt in the counter's top bits.** The plainest, but every reader of captures would take a repair for a new datagram, and so for a packet that crossed a link twice.
- **The attempt XORed into the tag.** Free, but anyone on the path could then forge it, and a flipped bit of a tag would be accepted.
- **One bit in the nonce, and nowhere on the wire** (chosen). A repair, and a wrong tag, cost a second GMAC. One bit is enough once only first transmissions count as losses.

## The neighbour's socket

`SO_RXQ_OVFL` says between which two messages a socket dropped, but not whose datagrams. So the receiver disowns every gap that spans a drop, and the rest is the link's.
With stock buffers a worker has several sockets, and a gap that one made shows in another's messages, so there all that was waiting is disowned.

**Left.** A socket that drops between every two arrivals of a stream still hides all of its loss. Subtracting the socket's share of drops was not tried: it is not the same for large and small messages.

## One penalty

Failures had a ladder of 0.75, 1.5 and 3 s in the control plane, and relapses one of 1, 8 and 30 s in each worker, where need could not end it. Both are now points of one penalty that halves in 30 s.
A relapse earns three, because with two a link that loses only under traffic would return four times in 40 s, where the ladder allowed three. That was worked out, not run.

Ending every grade after a clean second was dropped on paper: bursty links would relapse, and earn holds that outlast their mend. A grade ends early only if polls themselves had been lost often.

## ECN

A box that wrote CE into everything cost 70 to 78% of plain packets, since RFC 6040 drops those. Costing such a link out would have wasted it, and lost everything where it is the only way.
Each end can find its own half of the fault without the other's help, so both also work beside 0.8.0: the receiver knows that reports and plain packets left as Not-ECT, and the sender sees that ECN-capable datagrams need repairs that then pass.
Ignoring marks is safe, because the link has its own rate control and marks the packets inside.

A real queue can mark all of an unresponsive flow. Its marks are then ignored after 2 s too, and count again with the first datagram that it spares.
