# A worker that is short of CPU grants a rate

## The problem

At four times what their CPU could carry, routers delivered less than at the limit. An independent model-run review of the design blamed shedding by age. Counters on real routers showed three causes.

- **Age decides for a whole round.** A sender admitted all of a round's packets or none. Between two ends that get a core every 200 ms, 7% arrived where they could read 24%.
- **What a socket drops has no age.** Beside a router with a ninth of a core, 13 million packets were sent and dropped in its socket, and 3.7 million delivered.
- **The ingress never heard.** Among 105 routers on two cores, edge routers admitted 2.0 million packets in 3 s and refused 63,000. The core routers then refused 1.6 million.

## The options

1. **A window that the sender sizes** by what is acknowledged ([the patch](../experiments/senders-window/README.md)). We expected that to do, with no change on the wire.
   `OverloadAtBothEnds` gave 4 to 9% with it. Acknowledgements wait in the sender's own full socket, the datagrams expire first, and the window closes.
2. **That, and a ration** for entering packets, which falls with the neighbour's count of what it sheds. It needs the wire after all, and is a second controller.
3. **A rate that the receiver grants** (kept; rule L9). The receiver knows what it reads, how long that waited, and whether its socket overflowed.
   It is a rate and not a window, since a window does not slow a sender whose neighbour's socket is shorter than the window. Older routers skip the item, so it needs no capability.

The runs are `bench/faults/levelling.py` on a map of 105 routers, on two cores, offered 2,000,000 packets a second. Figures are thousands delivered in time each second, after the first 3 s.
The machine was shared, and its speed changed by half within minutes, so the first column shows no winner. For the second, a fixed loop was timed on the routers' cores, and the figure divided by its speed.

| | Raw runs | One run, for equal speed | Traced packets lost after the ingress had read them |
| --- | --- | --- | --- |
| By age | 363, 324, 636, 415, 396, 211 | 469 | 7,600 to 11,100 |
| 1. Window | 624, 515, 365, 552, 381 | 688 | 9,500 to 11,800 |
| 2. Window and ration | 415, 414, 587, 362 | | 4,600 to 6,600 |
| **3. Grant of what is read** | 408 | 692 | 8,900 |
| 3. Grant of what is passed on | 426 | 769 | 4,300 |

The last row moves refusals back to the ingress ([the patch](../experiments/senders-window/README.md)). An independent model-run review pointed out that one starved router then costs the packets of sound destinations too, wherever an end of the link before is merely late. We took it out.

`OverloadAtBothEnds` does not tell its workers how long a datagram has waited, as the kernel does, and never drops what has waited 600 ms. With grants it gave 5 to 17%, so it is still expected to fail.
With both, twenty seeds give 21% on average, and single ones as little as 17%. Option 1 was not run with both.

## What is left

- The first 2 s of a sudden overload still deliver a fraction of the later rate. A grant waits to see that it is no hiccup.
- The ingress still spends shared CPU on packets that a later router sheds.
- The hub of `overload-small.toml` carries less: 14,100, 15,800, 9,700 and 10,900 packets a second, against 23,200, 17,200 and 21,200 in the runs between them with shedding by age. An even trickle costs it a message for each packet, so the sender now takes its grant 20 ms at a time.
  In three alternating rounds the hub carried 13,200, 9,400 and 17,300 with that; 11,700, 6,600 and 15,400 without; and 16,200, 16,500 and 20,900 on 0.9.0.
  In the third, the last 2 s of the overload were alike on 0.9.0 and now. The rest of the gap is at the onset, when a grant drains the 600 ms queue that 0.9.0 keeps.
