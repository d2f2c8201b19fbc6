# Fragments pass unheld

## The problem

The egress's [gate](fragments-share-a-fate.md) spared hosts the pieces of broken datagrams, but [spliced and lost sound ones](bug-egress-splices-datagrams.md).
The aim is that an application never fares worse than behind a plain Linux router with the same losses.

## Options

| Option | Outcome |
| --- | --- |
| Mend the gate: copy Linux's rule of distance, budget by destination, and keep it across reloads | Given up on paper. It cures four triggers of five. An egress cannot tell a piece whose siblings were lost from one whose siblings left by another router, so any gate loses datagrams that plain routers deliver |
| Hold pieces briefly, then pass them anyway | Given up on paper. The host gets as many orphans, and they come later, nearer to the number's next turn |
| No gate, and exact shared fates in full queues | Kept. A full queue is where Plantain itself makes orphans at a high rate |

## Figures

The case for which the gate was built, two VXLAN customers of whom one fills a link with TCP, holds without it: the other lost 45 of 250 full-size frames in one run, since it shares the full queue.
The gate's own entry gives 29 of 250, on another day. With neither fates nor gate it lost all.

**The cost.** Pieces that are lost anywhere else fill the far host's 4 MB, as behind any router. In an independent model-run test, 4 s of 77% loss on a link, or of 10% on a customer's line, left a host joining no datagram
for the 9 s that the run went on; Linux keeps pieces for 30 or 60 s. With the gate it lost none after the mend.

**Why that stays open.** An egress sees the same first pieces whether their rest was lost before the ingress or took another carrier. Plain routers deliver in the second case, so it may not withhold in the first.
Making Linux discard a broken datagram with a malformed piece was given up on paper, since that sends customers packets that nobody sent.
Losses inside the network could be told apart, if the ingress marked the datagrams that it saw whole. That has not been built.

**The gate stays out,** since its splices were worse. `test_orphaned_fragments_cost_a_host_the_same_datagrams_as_through_linux_routers` sends 6,000 orphans both ways: either host joins datagrams after 1,500, and none from 2,000 on.

**The wrong guess** of the first design was that later traffic always pushes an orphan out. Whole datagrams gave their room back, so it did not.

## Why the deleted test asked the impossible

`WhereverPiecesAreLostAHostGetsFewOfTheOthersAndEveryWholeDatagram` handed an ingress 2,000 datagrams, half of them without one piece. It asked that the host get every whole datagram, and few of the other pieces.
Take any such run, and add that each missing piece reaches the host by another carrier, as it does behind a sender that balances by packet. Every router gets the same packets at the same times, so it withholds the same pieces.
But now all 2,000 datagrams are whole, and the host loses nearly 1,000 that plain routers deliver. So the test's two demands cannot both hold for all traffic, and delivery ranks first.
`test_a_host_joins_fragments_again_soon_after_heavy_loss` also loses its pieces before the ingress. It can pass only by withholding, as above, or by sending the host packets that nobody sent, as below.

This says nothing of pieces that the network itself loses. Full queues drop whole datagrams, and links repair; what a link gives up still leaves orphans.

## Sweeping the host

That option was later built, as `experiments/edge-cures/sweep-orphans.patch`. The egress holds nothing, and counts what each destination must be keeping. Past 3 MB it sends an empty fragment of the oldest broken datagram, at which Linux discards its pieces.

With it `test_a_host_joins_fragments_again_soon_after_heavy_loss` and the comparison with Linux routers both passed, and none of 315,004 datagrams was spliced after a second of loss (one run each). It was not kept, for reasons that were read and not run:

- It sends malformed packets in a customer's name, to hosts and firewalls that need not be Linux.
- A host that was given more than 4 MB would lose sound datagrams that a plain router delivers. So would one whose pieces come by two egresses, if one lags by 3 MB.
- Each worker counts alone, so several senders can still fill the host.
