# A simulator that runs the router's own code

## The problem

A real run of 420 routers takes the whole machine for a minute, and cannot be repeated exactly. We wanted
100,000 fault schedules, and a seed that replays any failure.

## Decisions

**The real forwarder, with real tags, and the lab's checker.** Walking the tables would judge delivery far more
cheaply, but could never see a duplicate, a stale session or a packet that outlives a table. Authentication is a
sixth of the profile. The rest is flat, with no function over 5%, so we stopped there: about 56 ms for a small
schedule and 20 s at 420 routers, on a shared machine.

**Threads are scheduled, not datagrams.** A datagram goes straight into its receiver's socket with its time of
arrival, and only wake-ups are events, in a tournament tree. Beats, which wake nobody, cost no event. A reader
always empties its socket, so what a full buffer would have dropped is worked out at the read.

**Episodes, not uniform faults.** Restarts that fall inside a summary exchange, or two empty boots that reach one
sequence number, would hardly ever be drawn by chance. So schedules overlap scripted episodes, with every gap
drawn evenly over orders of magnitude.

**It also looks inside.** Packets sample only some pairs, so at the end every router's view is compared with the truth.

## Is it sensitive enough?

Two of the 14 planted bugs escaped the first 200 schedules, and a third was caught once.

| Bug | Caught in 200 | Why | After the change, in 400 |
| --- | --- | --- | --- |
| No prefix check | 0 | Views differ for milliseconds; at 600 packets/s few were under way. | 7 |
| No check at the egress | 1 | The same. | 6 |
| No full-size beats | 0 | Links that dropped large datagrams mostly lost others too. | 7 |

Traffic now surges a hundredfold for 5 to 30 ms after some failures, for 6% more packets, and such links come alone.

## Every failure seen

Seeds replay only on the commit of their day.

**In the router**

| Seen as | Cause | Fix |
| --- | --- | --- |
| Recovery; seeds 2269, 2602, 3868 | Damping of a mended link outlasted 2 s, so traffic stayed on a lossy one. | Faster probes; see [lossy-links.md](lossy-links.md). |
| No routes; 1474, 2104, 2072, 3904 | Flooding resent one full datagram for ever over a link that drops large ones. | Small datagrams after a timeout. |
| Recovery; 1005182 | Reordered probes were always partly in flight, so 20 gaps were counted as lost. They closed, and hid the next 20 real losses. | The count of gaps may fall. |
| Healthy links withdrawn; 1001655 and 9 more in 100,000 | After a short partition a hub asked all its ports for probes. They overflowed its beat socket, always at the cost of the same neighbours. | Four ports at a time. |
| Spreading and recovery; 1041233, 1041556 | Our first fix of that: a budget that grew until the socket overflowed. A hundred damped links then queued for up to 9 s. | A link that is refused probes is let back until its next loss. The budget became a constant. |
| Healthy links withdrawn; 1029742 | At an MTU of 9,000, four ports' probes still overflowed. | Fewer full-size probes on jumbo links. |
| Recovery; 1063225, 1066503 | Hubs, on the commit before the probe fixes. Not traced; both pass since. | |
| Recovery; 2000016, 2000057 | A stalled core router's stock socket overflowed. | [Several sockets](stock-socket-buffers.md). |
| Recovery; 4046380 | After a one-way cut, the far end's patience, the dead interval and a stalling hub's forgiven lateness added up to 2.1 s. | A router says sooner that it is deaf, and says goodbye when a link dies of silence. |
| A downgrade at rest; 4080086 | A stalling hub briefly suspected healthy links, and a suspect port now downgrades. | Its neighbours [take turns with full-size beats](failure-detection.md#a-hub-that-drowned-in-beats). |

**In the checker**

| Seen as | Cause |
| --- | --- |
| Restart; 4% of schedules | Two empty boots can make the very same advertisement, which it took for an adopted old one. |
| Recovery; 363, 1585 | Packets on a slow link that was then cut were dated to the impairment. |
| Recovery, with 1474 above | Pairs joined only by a lossy link were excused only if the packet died on it. |
| Restart; 373 and dozens more, then 1029482 and 1055081 | It paired the two ends of a link coming up by time. Three rules in turn each failed on a rarer order of restarts. Link changes now carry a tag of their session. |

**In the simulator.** Two of the first 40 schedules at 420 routers broke recovery on healthy links. The rough hosts had
given core routers stock socket buffers, 1,500-byte packets and 20 ms stalls: overload, in a window judged as quiet.
Data sockets now hold 20 ms of the offered traffic, and both pass. Small networks' runs did not change.

A later review, by reading, judged that this made the test weaker. The checker's limits, the draws and the stock
control and beat sockets are as before, but a stall alone can no longer overflow a data socket. And the old hosts were
realistic: the load was far below what a router forwards, and the promise assumed only enough CPU. So the two failures
show a real limit of stock hosts. So the change was undone, and [the router was fixed](stock-socket-buffers.md). The
simulator now gives a port as many stock buffers as the daemon's own function says.

**In a planted bug.** Once routers refused a hello with their own nonce as a reflection, "nonces count from 1" brought no link
up at all. Every schedule failed, but none for a repeated nonce, so it was reported as missed. Each router now counts from its own start.

## What it cannot tell

A planner job takes a drawn virtual time, whatever it computes. One 420-router backbone with uncarriable pairs
(seed 2000016) took 160 s instead of 20, most of it in the search for disjoint paths: about 1 s for each
upgraded router, in a run of 11 virtual seconds. The simulator would not notice if that made real routers late.
