# Links that acknowledge

## The problem, and how we knew

0.6.0 judged a link by beats on another port and by gaps in what arrived. Scripts on real namespaces showed what that misses:
a link that dropped only data stayed up for ever and lost 60-75%; a full link was taken for a lossy one, and one burst left a pair
at 69% for good; a host's stall lost what was sent to it (884 of 779,996 packets in a simulated `stalls.toml`). Each earlier fix had
added a rule, and there were nine.

## What we chose

The worker that forwards a datagram acknowledges it. The sender keeps the bytes until then, and derives everything from the answers:
liveness, loss, round trip and rate. [congestion.md](congestion.md) has the rate finder and [link-cost.md](link-cost.md) the price.

| Question | Chosen | Rejected, and why | Evidence |
| --- | --- | --- | --- |
| What is sent again | The same bytes, under the same counter | Sealing anew needs a second identity for duplicates; changing a kept datagram would reuse a nonce | Planted bugs; the simulator watches every nonce |
| When | Only once something later is answered | On a timeout, a neighbour that is merely late gets everything twice, just when it is short of CPU | Reasoned only |
| Probing a quiet link | Polls, in the data's class | Empty datagrams need counters, repair and a place behind a fence | Reasoned only |
| The receiver's memory | A list of gaps | A fixed window is outrun by one lost datagram on a fast, long link | Reasoned only. The list has its own limit: 100 gaps a report lose a third at 50% loss, 40 ms and 40 Mbit/s |
| Moving packets off a link | Only what a fence proves refused, or what never left | Re-sending all that is unacknowledged duplicates whenever only the answers were lost | No duplicate in over 10,000 hand-overs, from captures |
| An underlay that drops large datagrams | Take them back and cut them to 512 bytes | Costing the link out loses everything where it is the only way | The `black-hole` scenario |

## How often to acknowledge

122 routers on an 8-core machine about 90% busy, 8 s at 140,000 packets/s, on three machines:

| Delay | Watched packets late | False alarms |
| --- | --- | --- |
| 2 ms | 3,580; 4,720; 19,100 | 0; 0; 14 |
| **4 ms** | 335; 2,340; 6,310 | 0; 0; 0 |
| 8 ms | 2,740; 2,640; 14,600 | 1; 0; 1 |
| 0.6.0 | 7,300; 13,300; 12,700 | 0; 0; 0 |

The machines grew noisier with each run, and 4 ms ran first and 0.6.0 last, so this ranks nothing firmly. CPU could not rank them
either: workers batch until the host is about equally busy. Workers made 269,000 sends a second against 0.6.0's 223,000.
On 60 machines, reports were a tenth of all datagrams, and 12 ms cut them by only 28%. So 4 ms stays: a longer delay saves little,
and adds itself to every detection.

An idle network costs more than it did: 0.8 cores against 0.3 for those 122 routers, since each poll wakes two workers. Polling half as often gave 0.55,
but an idle link's cut then took over 150 ms to find, which the detection tests forbid. We went back.

## Wrong guesses

- **Patience fed itself.** A lost answer makes a silence as long as the wait for it, and the wait was learnt from silences. Only a
  silence that ends with most data delivered teaches now, and the wait before polling is capped.
- **A worker's own stall revived a failed link**, because the excuse reset the silence whatever the verdict. The check from captures found it.
- **Reordering passed for loss.** With 10% of frames 10 ms late and none lost, 15 to 28 of 42 pairs stopped spreading. Waiting longer
  before a repair would slow every repair. Instead the receiver reports duplicates, and the sender takes those losses back.
- **Excuses had no end.** Losses were not counted near a stall or while congestion was suspected. At 40% loss one of the two always
  held, and the link stayed in use for 6 s. Counting recent stalls helped only some seeds. Excused losses are now kept, and all count once they
  fall in ten of the last 25 tenths of a second. That also took the pairs that failed to spread under 25 stalls a second, on 12 routers, from 77 of 123 to 8.

## Left open

- A silent link is always costed out by a timeout. A fence sent while the link is only quiet could prove a cut a round trip sooner. It was not built.
- While a stall lasts, flows leave the stalled link. If it lies on every disjoint pair of paths, that pair does not spread until it ends.
  Keeping flows on it would give each real cut a disruption of 200 ms.
