# Surviving a stall under the stock socket limit

**Problem.** Two of 64 simulated 420-router schedules (seeds 2000016 and 2000057) broke recovery on healthy links. Their
hosts had the usual `net.core.rmem_max` of 212,992 and stalled a router for up to 20 ms. One such socket holds 184
full-size datagrams. A router with `CAP_NET_ADMIN` can pass the limit; one without cannot.

**The numbers first.** We printed every read of a data socket that had overflowed. A socket may hold 426 kB.

| what had arrived, with bookkeeping | in all | by the busiest link | by the access port |
| --- | --- | --- | --- |
| 2000057, steady traffic | to 510 kB | to 335 kB | none seen to overflow |
| 2000057, in a surge | to 1.8 MB | to 1.3 MB | to 547 kB |
| 2000016, in a surge | to 2.0 MB | to 1.2 MB | not examined |

One link often brought over half, and sometimes all.

| option | holds from one link | verdict |
| --- | --- | --- |
| Larger buffers in the simulator | | Tried earlier and undone: it hid the fault. |
| A socket for each link, or a group steered by session | 426 kB | Not built. It would have just passed the steady traffic above, with a fifth to spare, and does nothing for a router with two ports or for the access port. |
| Steering by the datagram's counter | all | Not built. Customers' datagrams have no counter, and links would still need merging. |
| Spilling into the next socket when one is full | all | Needs eBPF, and so privileges. |
| **Dealing at random, merging by arrival stamp** | all | Built. |

**How it works.** A router that is granted less than 2 MiB opens as many sockets on the port as make that up, which is ten.
A classic BPF program, which needs no privilege, picks the worker as before and then one of its sockets at random.
The reader holds up to four messages from each and passes on the oldest by `SO_TIMESTAMPNS`, but only while no socket
with nothing held is readable. It asks that after its reads, which makes the order exact without comparing any clock of
its own. A step back of the wall clock can reorder what is queued at that moment. With a large buffer there is one
socket, and none of this runs.

The same sockets lend each other their send buffers, and a TUN device's queue grows from 500 to 2,000 packets where allowed.

**Checked.** With a worker stalled while 400 packets of 1,400 bytes arrive, one socket delivered 184; the group delivers
all, in order, at the access port and on a link. The simulator takes its number of buffers from the daemon's own function
and deals at random too. Its limits, stalls, draws and seeds did not change, but it assumes that merging is free and right.
Both seeds pass, and so did the first 220 large ones.

**What it costs.** On an idle Zen 3, with every router's grant held to 212,992 and the load's window small enough for it
(medians of three, alternating with large buffers): transit IMIX 1.68 against 1.93 M/s, without GRO 0.82 against 1.19, and a
hop at light load 70 against 57 µs. Stamps, two more polls a read and forty cold buffers are the likely causes; we did not profile it.
Corvel's 420 routers, under the real stock limit and without the capability, carried 1.5 M packets/s with 8 overflows in one run,
which the lab reported one problem for (not read; probably its own sinks overflowing).

Neighbours are not isolated from each other's overload, as they were not before. Random dealing fills one socket before
the rest, the more so the larger the messages: by calculation, 99 times in 100 the group holds 1,450 single
datagrams, but only 22 coalesced messages of 64 KB (1,000 datagrams). The forwarding benchmark, with windows sized for large buffers, lost 0.1 to 0.2% on it.
