# What many machines showed

The figures are in [past-runs.md](past-runs.md#many-machines-and-larger-networks). This is how they were reached.

## The first ten runs

They were made with the first release's router or an earlier one, on two-core virtual machines, with routers placed by count.

| | Routers | Machines | Changes/s | Delivered, packets/s | Link down, ms | Silent cut, ms | CPU per change, ms | Control, kB/s a link | Largest router, MiB | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 420 | 57 | 5 | 540,000 | 26 / 260 (11) | 70 / 113 (8) | 148 | 22 | 4.5 | held |
| 2 | 420 | 57 | 5 | 488,000 | 1 / 838 (18) | 48 / 249 (7) | 143 | 22 | 5.4 | held |
| 3 | 420 | 57 | 5 | 540,000 | 15 / 106 (11) | 102 / 191 (8) | 167 | 23 | 5.2 | held |
| 4 | 420 | 160 | 3 | 160,000 | 3 / 70 (60) | 61 / 127 (60) | 186 | 22 | 5.8 | held |
| 5 | 1,260 | 57 | 15 | 481,000 | 933 / 4,946 (14) | 2,070 / 3,582 (12) | | 41 | 9.1 | overloaded, not judged |
| 6 | 1,260 | 57 | 15 | 86,000 | 5 / 140 (15) | 110 / 470 (11) | 1,820 | 48 | 7.5 | **recovery broken** |
| 7 | 1,260 | 161 | 15 | 613,000 | 505 / 2,049 (13) | 96 / 2,689 (7) | 308 | 24 | 8.6 | overloaded, not judged |
| 8 | 1,260 | 159 | 15 | 270,000 | 2 / 654 (15) | 57 / 116 (11) | 592 | 25 | 6.8 | held |
| 9 | 4,200 | 160 | 50 | 52,000 | 5 / 747 (34) | 470 / 2,439 (41) | 1,607 | 38 | 18.1 | **recovery broken** |
| 10 | 4,200 | 253 | 50 | 52,000 | 5 / 241 (33) | 326 / 668 (41) | 2,758 | 40 | 17.9 | held |

Outages are the median and the worst, with the number of events; with so few, the worst is also the 99th percentile.
CPU is the whole network's. Control bytes are for both directions during churn, beats included. Every run made is listed.
CPU per change reads low in runs 7 and 9, whose quiet spells were not quiet and are subtracted from it.

| | Scenario in `scenarios/hosts/` | Commit | |
| --- | --- | --- | --- |
| 1 | `peak.toml` | 74004bc | No router restarts, so that promise was not tested; nor in runs 3 and 4. |
| 2 | `outside-faults.toml` | 74004bc | A machine lost power and came back; another did so with its state erased. One froze for 5 s. 15 were partitioned off, then 9 one way. One had its clock set back an hour, and one lost 5% of what it sent. |
| 3 | `peak.toml` | 4c6f894 | Every machine's packets got 2 ms of delay, 2 ms of jitter, 1% duplication and 1% reordering. |
| 4 | `outage.toml` | cdea6cd | One change at a time. The worst cost change lost 27 ms and the worst repair 25 ms; the median of both was 0. |
| 5 | `x3.toml` at 600,000 packets/s | 4c6f894 | 35% lost, and generators fell behind. One machine's traces were not gathered. |
| 6 | `x3.toml` at 60,000 | 4c6f894 | 2,913 healthy links were briefly costed out, and flooding the news filled the machines. Packets were over 1 s late until 2.9 s after the last change. |
| 7 | `x3.toml` at 600,000 | cd7c391 | 6% lost, with sockets overflowing on three machines. Seven machines' traces were not gathered. |
| 8 | `x3.toml` | cdea6cd | 200,000 packets/s, and all 6 million flows sent. From this commit on, false alarms make every router more patient; 10 links were wrongly costed out. |
| 9 | `x10.toml` | cdea6cd | 40,000 packets/s, so 900,000 of the 20 million flows sent. From 1.6 s to 3 s, before any change, about 7% of packets were lost or over 1 s late, and the cause was not found. After the last change all was delivered. 2,762 links were wrongly costed out, and 2 withdrawn. |
| 10 | `x10.toml` | cdea6cd | The same on more machines. 702 links were wrongly costed out, and none withdrawn. |

## The expected bottleneck was not the one

Path computation and memory were expected to give first. Neither did: the largest of 4,200 routers took 18 MiB, and all had
their paths 14 s after a cold start on crowded machines. What gave was failure detection on a machine short of CPU.

Run 5 looked like plain overload, so run 6 cut the rate tenfold to confirm that. It broke recovery all the same, with no
socket overflowing. The routers' logs showed why: links fell silent for 20 to 100 ms, also between routers of one machine, and
each such alarm was flooded twice to 1,260 routers. 296 real changes became about 6,000, control CPU went from 8 cores to 30,
and that made more links late. The fix, patience learnt from false alarms anywhere in the network, is in
[failure-detection.md](failure-detection.md).

How much the fix gave is not separated from the gain of more machines. Before it, 161 machines at full load had 81 false
alarms (run 7); after it, 159 at a third of the load had 10 (run 8). Run 6 was not repeated. With 26 routers a machine there
were still 2,762 (run 9), and with 17 there were 702 (run 10), which held every promise. Patience has a price: the median
silent cut cost 326 ms there, against 61 ms at 420 routers.

## Why run 9 broke: a chain reaction

Our guess was a queue in one machine's tunnel, because no socket overflowed and many packets were late rather than lost. It
was wrong, and the saved traces could have said so at once. They hold the time of each traced packet at each hop, and every
change of a link's state. Splitting hops into those inside one machine, which meet no tunnel, and those between two:

| Run 9, from | New false alarms | On machines | Hop inside a machine, ms (median / p99) | Between machines |
| --- | --- | --- | --- | --- |
| 1.2 s | 0 | 0 | 0.1 / 4 | 1.5 / 14 |
| 1.4 s | 11 | 8 | 0.1 / 7 | 1.6 / 29 |
| 1.6 s | 1,057 | 153 | 3.0 / 72 | 8.5 / 154 |
| 1.8 s | 995 | 160 | 7.5 / 105 | 13 / 171 |
| 2.0 s | 266 | 136 | 6.7 / 120 | 12 / 238 |
| 2.4 s | 70 | 47 | 5.8 / 69 | 13 / 458 |
| 2.8 s | 38 | 23 | 5.3 / 88 | 15 / 255 |

At 1.529 s two links to one machine fell silent for 20 ms too long. Their four advertisements reached 4,200 routers, 13 to
a core, and 55 ms later beats were late on other machines. Every alarm was for silence, and four fifths of the changes of state
were on links inside a machine. So it was CPU, everywhere at once, with a generation time of about 60 ms. Patience ended
the alarms within half a second, but the work that they left kept forwarding threads waiting for two seconds more.
With a dozen hops of 10 ms and a few of 400, packets were over 1 s late.

The other suspects fall with it. Faster beats, first contact between machines and the generators all began at time 0, and
the first 1.4 s were as clean as the last ten. Run 6 is the same storm, lit at 23.0 s by the churn's last repairs, which come
together. Run 10 had one too and merely held: its first link failure drew 671 alarms, the first after 50 ms.
Patience that is learnt from alarms comes one generation too late. The cure is [the stand-in](stand-in.md).

## Reproducing it on one machine

Two attempts, each with the first release and with the stand-in in turn, on a shared machine, showed no storm with either:

| | Healthy links costed out, before | With the stand-in |
| --- | --- | --- |
| 1,260 routers on 20 cores, 50 changes a second from 3 s; generators fell behind, so not judged | 11, 18 | 0, 0 |
| 420 routers on 6 cores, 12 links failing within 50 ms after 13 s of quiet; the last "before" was not judged | 0, 1, 7 | 0, 0, 0 |

A storm needs routers that are usually on time, and so have no patience, and work for each change that makes them 30 ms late.
The first had learnt patience during its slow start, and in the second a change is probably too cheap. The case that does
reproduce it is in [stand-in.md](stand-in.md). In the first, an early stand-in also slowed the cold start from 8 and 15 s to 22 and 37.

4,200 routers on 20 cores had not come up after 400 s. That also showed that a lab which was still starting routers ignored
SIGTERM; it now looks between any two.

## Placement

Counting routers filled the machines of transit hubs first (run 7). The lab now estimates each router's CPU from the rate of
changes and from 4,000 sampled packets on default routes, adds a price for each datagram that crosses between machines,
and places the heaviest PoP first. That alone cannot help a hub's PoP that outweighs a whole machine, so machines a quarter
over the mean then shed single routers. By the estimate, as shares of a machine (median / busiest):

| | By count | By load |
| --- | --- | --- |
| 420 routers, 400,000 packets/s, 57 x 2 cores | 0.50 / 1.68 | 0.65 / 1.18 |
| 1,260 routers, 600,000 packets/s, 161 x 2 cores | 0.35 / 2.07 | 0.48 / 1.49 |
| 4,200 routers, 40,000 packets/s, 160 x 2 cores | 0.60 / 0.81 | 0.60 / 0.64 |
| 4,200 routers, 400,000 packets/s, 253 x 4 cores | 0.33 / 0.63 | 0.32 / 0.42 |

Splitting a PoP makes more links cross, so the median rises as the worst falls. What remains is single hubs, which only a
larger machine cures; hence `cores=` in the host list. The estimate costs each host 1.5 s at 4,200 routers.

## The repeats

Letters refer to [the later table](past-runs.md#against-routers-and-machines). The router and the placement both changed, so their shares of a gain are not separated.

| | Before | After |
| --- | --- | --- |
| 1,260 routers on 57 machines (6, C) | recovery broken; 2,913 false alarms; 1,820 ms a change | held; 2; 566 ms |
| 4,200 routers on 160 machines (9, F) | recovery broken; 2,762 false alarms, 2 withdrawn; paths in about 11 s | not judged; 260, 51 withdrawn; not converged after 24 s |

So the storm is gone, and run F is worse in other ways. Its machines, by median and busiest, in cores of two:

| Run F | Before traffic | Traffic | 50 changes a second |
| --- | --- | --- | --- |
| Busy, share of the machine | 0.57 / 1.00 | 0.67 / 1.00 | 0.93 / 1.00 |
| Control threads | 0.68 / 0.93 | 0.55 / 0.88 | 0.74 / 0.94 |
| Control threads waiting for a core | 3.5 / 19 | 3.4 / 22 | 10 / 24 |
| Planners | 0.05 / 0.56 | 0.01 / 0.51 | 0.23 / 0.50 |
| Forwarding | 0 | 0.12 / 0.20 | 0.08 / 0.11 |
| Tunnel | 0.11 / 0.18 | 0.21 / 0.27 | 0.20 / 0.24 |

The tunnels carried 15 Mbit/s and no UDP socket dropped a datagram, which confirms that they are not the limit there. A few machines never got out of
the cold start. One's log shows links, also inside the machine, withdrawn for silence and synced again, and each new session
costs a summary of 4,200 routers. That looks like a second feedback loop, but it is not proven. Nor do we know whether the new router or slower
machines (10% stolen) lit it: the old router was not run on the same machines. This is the first thing to look at next.

## Run D: a full link

Run D is the tunnel queue that we had wrongly blamed for run 9: hops from one machine to one other rose to 130 ms, and packets
vanished between them for 0.2 s with both routers at half a core. No link changed state, so we suspected rule D5. To test that, 12 routers
on four namespaces carried 40,000 packets/s, and the busiest host was squeezed by a token bucket with a 130 ms queue:

| Rate allowed | For | Packets lost | First loss to first link costed out |
| --- | --- | --- | --- |
| 60% of its traffic | 0.5 s | 1,242 | about 230 ms |
| 80% | 1 s | 619 | about 230 ms |
| 80% | 3.5 s | 1,844, in three bursts a second apart | about 230 ms |

D5 works. The gap shows only when the next datagram has come through the queue, must stay open for three beats, and counts after three
incidents. Run D's burst was over sooner, and by then the 99.9% was gone anyway. Under lasting congestion the link that was costed out
goes idle, looks clean and is let back (D6), so it loses again each second. Routing by load is not this router's job; the promise assumes bandwidth.

So the lab now estimates bits as well as CPU. For run D's list of machines it gives the busiest 531 Mbit/s, against the 500 measured.
We hoped that placement would cure it, but it cannot: weighing bandwidth brings that to 526, because it is one router. The estimate's use is to
choose the rate beforehand. Two details came from trying it. Taking a neighbour in can relieve a host as well as giving a router away. And with the plain larger of the
two shares, a hub that filled any host's bandwidth was put on two cores when it needed three, so the smaller share counts a quarter.

## Runs A and E: outages that never were

Run A charged 13.9 s to a restart and 5.2 s to a partition, and run E 225 ms to a failure that came 241 ms after the first loss. Only 1 or 2% of their probes were traced,
and their traces are gone. So we made runs with every probe traced, and judged the same losses again with 1%:

| Outage, ms | All traced | 1% traced |
| --- | --- | --- |
| 72 routers on 18 namespaces, run A's faults, 1% duplication and reordering: a repair | 0 | 215, from 221 ms before it |
| Corvel in the simulator, a PoP frozen | 57 | 356 |
| The same run, a repair | 0 | 49, from 55 ms before it |

An untraced loss was dated 250 ms after its sending and given to the latest event on any path that its pair was seen on, which is often
another event's loss. With every probe traced, no loss on the namespaces was due to duplication or reordering.

We considered better guesses, and keeping only the traces of lost probes, which no host can know alone. But the fear that led to sampling
was unfounded: sorted by packet and differenced, a probe's hop packs to about a byte. Probes are now all traced, and a run that samples them reports no outages.

Run A's verdict also hung on 0.2 s, since a fault from outside had one time and a repair's is an interval. Requiring the run to hold at both ends
would call a correct router broken, as the latest time did. Now the window before ends at the earliest time, and the next begins at the latest.

## Runs G to J

Three of four broke recovery, each for another reason. In G and I the underlay dropped the datagrams, for a stalled machine and a full tunnel.
J was the router's own doing: see [false-alarms.md](false-alarms.md). Their traces and reports were lost before they were written up, so J's outages were never split into their parts.

## Mistakes in the lab itself

- Probes were first sampled at random. At 3%, few showed all 64 of their flows, so spreading would have gone unjudged. Now every
  n-th is traced, for an odd n.
- A host that lost power listed every later packet as missing, which overrode what it received after it came back. The namespace
  test found this before any real machine was used.
- Clocks that agree "within tens of milliseconds" are not good enough to time an announced failure. From run 3 on, each host's start
  time was corrected by its measured offset from one host, which cut the skew from 41 ms to under 6.
- A replaced machine had booted after time 0, so some of the lab's deadlines lay before its monotonic clock's zero. On one of those
  `std::future::wait_until` spun for ever. A rehearsal on three machines found it; the namespaces' clocks had only ever been set forward.
