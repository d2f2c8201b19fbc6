# Runs of 0.9.0 on many machines

## The questions

One machine of 32 cores is full with 420 routers under traffic, so it cannot say what a failure costs when CPU is not short.
It cannot start 4,200 routers at all.

1. What does a silent cut cost among 420 routers with CPU to spare, and where do late packets wait? The smallest cluster that keeps
   the hubs' machines under half full is the one that 0.8.0 was measured on: 60 machines of four cores. `scenarios/hosts/cuts.toml`.
2. Do 4,200 routers hold every promise at six routers a core, while machines fail? That is 175 machines of four cores.
   `scenarios/hosts/x10-all-flows.toml`.

## Every run

The machines are virtual, with four cores each, joined at an MTU of 1,500 by tunnels in user space that add about 2 ms to a round trip.
Half of the routers are upgraded, at default settings. The builds check their invariants. "Stolen" is the median machine's worst second.

| | Build | Routers | Machines | Stolen | Cuts | Lost or late, ms: median / p99 | Late with no event | Healthy ends costed out | Routers' cores | Promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | First witness | 420 | 60 | 25% | 325, of 200 ms | 50 / 213 | 1.4% | 156 | 39 | held |
| 2 | 0.8.0, on the same machines | 420 | 60 | 34% | the same | 48 / 212 | 1.2% | 69 | 38 | held |
| 3 | First witness | 4,200 | 175 | 26% | 230 | 64 / 315 | 20% | 1,086 | 252 | held |
| 4 | 2a1e775 | 420 | 60 | 36% | 335 | 30 / 129 | 7% | 123 | 38 | held |
| 5 | 4875769: pulses, the cadence, early inquiries, thinner floods | 420 | 60 | 24% | 336 | 18 / 65 | 1% | 51 | 38 | held |
| 6 | 0.8.0, on the same machines | 420 | 60 | 25% | 336 | 42 / 110 | 2.2% | 10 | 38 | held |
| 7 | As 5, at peak traffic with machines failing | 420 | 60 | 22% | 6 | 1 / 14 | 3.6% | 14 | 43 | held |
| 8 | As 5 | 4,200 | 175 | 29% | 224 | 64 / 879 | 22% | 947 | 216 | **recovery broken, not judged** |
| 9 | That, with gentler shedding and prompt news of restarts | 4,200 | 175 | 30% | 228 | 64 / 268 | 14% | 601 | 187 | held |

Runs 1, 2 and 4 to 6 restart no router, so they do not test that promise.

**Runs 1 and 2: the witness gained nothing.** The simulator had promised a tenth. The first cut took 1 ms and nearly all others as long as 0.8.0's.
A cut that was mended within 200 ms counted as a refuted proof, and that switched proofs off everywhere. An eighth of the cuts lasted their whole 200 ms in both versions:
their packets waited before the link, as they must through a stall. So the scenario was wrong too, and now holds its cuts for 0.5 to 3 s.
In run 1, 72 link ends were withdrawn. Those that we looked at were of two machines that lost their network for about a second.

**Run 3** sent all 20 million flows at 490,000 packets a second, a quarter of the full rate, at which the hubs' tunnels already carry 190 of their 300 Mbit/s by `lab place`'s estimate.
One machine lost power and came back, one froze for 5 s, five were partitioned off for 8 s, and one came back with an empty disk. 104,000 of 58.7 million packets were lost between routers that were connected.
The machines were 86% busy. Control took 139 of the 252 cores, twice what one machine had predicted: there, a datagram and a wake-up are cheap.

**Medians of 64 ms** are an artefact. Late packets under 100 ms apart count as one run, so a short cut and one packet that is late for another reason read as a long one.
Where hosts are stolen from, the lateness with no event is therefore also the floor of every outage. Nine tenths of those packets waited between two machines, mostly at a few.

**Runs 5 and 6.** A cut lost 2.6 watched packets against 4.8, nearly all to the trail rule. A change took 181 ms of CPU against 492, and idle routers 1.2 cores against 3.3.
Beyond the pair's round trip a cut took 8 / 59 ms against 32 / 100. Cores under traffic did not fall, and false alarms were five times as many. The aim of 10 / 40 is missed.

**Run 8** lost 514,000 packets, from before the first change on. The hypervisor took up to 80% of one machine, whose sockets overflowed, and three fifths of the watched packets lost on healthy links were on their way to it.
84 machines were full for a second or more, against 43 in run 3 and 10 in run 9. We have not reproduced this on one machine, so it is not known what part the router had in it.
Run 9 was made on other machines, and nothing in its build was meant to mend this.

**Run 9.** Control took 84 cores. A cut's p99 beyond the pair's round trip was 240 ms, where 60 is wanted. Two runs in a row have not held with one build.
