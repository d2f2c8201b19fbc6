# Fragments that will never be whole

## The problem

Two VXLAN customers sent 1,550-byte packets, which the ingress cuts in two. One ran TCP and filled a queue, which dropped single fragments. Linux keeps the other pieces for 30 s (60 for IPv6) in 4 MB that all senders share,
and once that is full it refuses new ones. Both customers then lost every full-size frame. About 60 orphans a second are enough.

## Options

| Option | Outcome |
| --- | --- |
| A queue treats a fragment as it did the one before it | Kept. It stops a full queue's orphans at their source, and stops links from carrying them. Alone it is not enough: a link that gives up, a full socket, or a router of 0.8.0 on the way all lose single pieces |
| The egress reassembles, or holds every datagram until it is whole | Given up on paper. It delays every fragment, and loses all of a datagram whose pieces leave by different routers |
| The egress passes pieces on trust, and holds them only while too many have been passed in vain | Kept. Nothing changes while datagrams are whole. Under loss a host is left with at most 256 pieces from each router, about 0.6 MB |
| Carry larger packets | The cure for VXLAN, and still to come. It does nothing for hosts that fragment by themselves |

A fate is shared only by the piece that begins where the last ended. Otherwise one admitted fragment would let any number with its name past a full queue.

The gate forgets a datagram after about 16,000 later pieces at most, well before a sender's 16-bit number comes round. Otherwise it could join a stale piece to a new datagram (RFC 4963), and again at each turn.

## Figures

In the case above, from 15 to 20 s, the quiet customer now loses 29 of 250 frames on a host that was short of CPU. It still shares the full queue, since all fragments between two addresses take one path.

| 25 Mbit/s of 4,000-byte datagrams into a link of 20, for 6 s, one run each | Whole, IPv4 / IPv6 | Left in the far host |
| --- | --- | --- |
| 0.8.0 | 1,141 / 712 | 911 datagrams, all of its 4 MB |
| Now | 3,060 / 3,236 | 1 |

Shared fates alone, over two full links in virtual time: over 500 whole datagrams of five pieces and under 50 orphans, where there were 121 and 2,423.

**A wrong guess.** The first test offered twice the link's rate, and passed on 0.8.0, with under 50 orphans. So deep an overload drops packets in runs, it seems. A slight one, as TCP makes, drops them one by one.

## What it costs

Each packet's fragment field is read at each hop. While there is no trust left, a datagram whose pieces leave by different routers is lost.

**Later.** The gate spliced and lost datagrams, and [was removed](fragments-pass-unheld.md). Shared fates stay.
