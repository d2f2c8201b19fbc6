# Sharing a tunnel among the workers

**The problem.** All UDP between two hosts went to one worker, so that [no flow passed its own fragments](bug-partly-fragmented-flows-reorder.md). A customer's VXLAN tunnel therefore had one core.

Two demands conflict. A flow's fragments must take its whole datagrams' worker. And all of one sender's fragments must take one worker, since Linux gives a datagram up when 64 other pieces come between two of its own.
Both hold for certain only if the tunnel is never shared.

| Option | Verdict |
| --- | --- |
| Tunnels by their ports, and fragments by their addresses | A prototype. Every fragment can pass its flow. |
| Later fragments follow their first, always | Nothing is reordered. But heavy fragmenting would lose datagrams at each round's end, and their orphans fill the far host. On paper. |
| A pair's first fragment moves all its flows to one worker | One large ping would reorder a tunnel, and end its sharing for as long as it is busy. |
| The egress writes a datagram's pieces together | It would need a new egress and a lock, and [holding pieces](fragments-pass-unheld.md) has gone wrong before. Not built. |
| The gathering worker waits for the others | It would hold up its other customers, and could not wait for later routers' workers. Not built. |
| **Fragments follow their first, and a pair is gathered once several flows send many** | One flow may fragment at any rate, and several at up to 1,600 pieces a second, with nothing reordered. Beyond that the tunnel is reordered once, and is then as in 0.10.0. |

Two more ways round it were given up on paper. Moving each flow at its next pause would leave a busy one losing datagrams for good. Having the egress keep a datagram's first pieces until its last comes would still lose one whenever a worker loses its core between two writes.

That one reordering is new. GRE goes by its key and not by what it carries, since its receiver may expect its order; so one GRE tunnel with one key still has one worker.

## Figures

Four workers at each edge, on 32 virtual EPYC threads, in turn with 0.10.0. Three runs of a second: median (range). Every byte was right, and no UDP packet out of order.

| | 0.10.0 | Now | |
| --- | --- | --- | --- |
| 60 TCP streams in one VXLAN tunnel, Gbit/s | 3.3 (2.6-3.6) | 9.2 (8.1-10.2) | 2.8x |
| IMIX to VXLAN's port, thousands a second | 230 (223-241) | 615 (586-819) | 2.7x |

The roofline is four times one worker. Four workers in transit reach [2.4 times](lanes.md) on the same threads. A tunnel's packet costs the program one look in a hash table, and TCP none.
