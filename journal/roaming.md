# A neighbour behind a NAT

**Problem.** A NAT that changes ports, or a new address, kept a link down. A link has three UDP ports, which a NAT maps apart, and further workers send from ports of their own.

| Option | Verdict |
| --- | --- |
| Follow any authentic datagram, as WireGuard does | Data comes from ports that nobody reads. Control datagrams are rare, so one that was held back stays the newest of its kind for long, and could move the link. Workers would have to ask the kernel for each sender. |
| One port for everything on such links | Data would queue ahead of link state again. |
| Locators read by the workers | Designed, and dropped when pulses gave the control thread a socket at the data port. |
| A locator from each port, read by the control thread | Chosen. The workers only get a new address with their session. |

**What the first design missed.** The fixed end's further workers must send from the data port too, or the NAT drops their data. Then all lanes share one pair of ports,
and a receiving kernel may join two lanes' datagrams and give both to one worker. So a roaming end with several workers turns `UDP_GRO` off. Handing data from worker to worker would reorder it.
What that costs was not measured. The fixed end, which is usually the busy one, keeps it.

**Result.** Through Linux's `masquerade fully-random`, with three workers against two, default timers, keys renewed every 2 s and 100 Mbit/s of TCP, the outer or the inner address was changed five times.
The session lasted. Each move made the link suspect for 16 to 35 ms, and no second carried less than 96 Mbit/s.
