# Asking the control thread of a silent neighbour

## The problem

Among 420 routers on one host, the tail of every kind of change came from storms of false alarms. A few workers were late by 30 to 100 ms, because traffic had just set in or the hypervisor had taken a core.
Their links were costed out, the news filled the cores, and more workers were late. One such storm put a harmless change of cost at 545 ms, and [accusations](accusations.md) multiplied the count.

A single false alarm also refuted all proofs for 10 s or more (L13). A crash was then found after 45 ms, not 30. Nearly every run had such an alarm in its cold start.

## What was built

| | |
| --- | --- |
| **Echoes** (L17) | When an inquiry is turned back or a link is silent, the control thread asks its neighbour's. That one outranks the workers, and seldom shares their stall. If it says that a worker has missed its turn, the alarm waits. If it says nothing either, the router is lost at once. |
| **Hubs go first** | On a crowded host a hub makes a round every 3.3 ms at the control thread's priority, and an edge every 6.6 ms. Both used to take 4.4. |
| **The cadence begins at once** | With over four runnable threads a core, a worker does not wait for two measures of the host. |
| **A cold start refutes no lost router** | A router keeps no record of such alarms in its first 2 s. |
| **Fewer accusations** | None against a router that has stalled within a minute. While proofs are doubted it takes a second alarm. |
| **A router that stays lost is a change** (M7) | Its links are suspect before they go, so its death never freed other pairs from waiting. |

## Each change alone

These are single runs on 32 EPYC threads, unless a count is given. The hypervisor took 30 to 50% in bursts of a second or so in half of all runs, and those are left out where a row does not name them.

| Change | Measured on | Without | With |
| --- | --- | --- | --- |
| Hubs go first | The routers' cores, in two pairs of runs | 19.4, 20.0 | 19.0, 19.6 |
| | Their median delay, ms | 24.1, 23.8 | 22.9, 22.6 |
| The cadence begins at once | The first 1.5 s of `peak-80.toml`, four runs: false alarms | 84, 0, 0, 82 | 0, 0, 176, 0 |
| | Late packets in the runs with no storm | 7,400, 7,900 | 4,000 to 5,900 |
| Those two, and echoes | The same four runs: false alarms | | 0, 0, 0, 0 |
| Echoes, with the quick cadence | False alarms in runs with bursts of theft | 221, 249 | 16 to 178 in ten runs |
| A missed echo is a proof | The first alarm of a crash while proofs are trusted, ms | 28 to 41 | 15 to 29 |
| A lost router is a change | Of a run's crashes number 4 to 7, those that made a pair wait 300 ms | 2 in each of five runs | 0 in one; theft spoilt another |
| Fewer accusations | Twelve simulated routers that stall whole, 12 seeds: link ends costed out. 0.10.0 has 1,396. | 1,481 | 1,428 |
| | The same with stalls of 10 to 50 ms. 0.10.0 has 241. | 271 | 269 |

The rule for cold starts was not measured alone. In all runs here it covered proofs of cuts too, which let a link that stalls in those 2 s raise three alarms where one is allowed. It was narrowed afterwards, and not measured again.
The theft differed from run to run, so its row shows little.

## Together, beside 0.10.0

Three runs alternated with 0.10.0's, on the same events and by one meter, with the commands of [the benchmarks](../docs/reference/benchmarks.md#outages). Every promise held in all.
The hypervisor took up to 32% in 0.10.0's first run, 9% in its second and 13% in our first, and nothing in the other three. So only the third pair compares like with like. Cells are ms, median / p99, by run.

| | Ours | 0.10.0 | Goal |
| --- | --- | --- | --- |
| Silent cut, 32 to 35 a run | 23 / 113; 10 / 25; 9 / 26 | 177 / 1,313; 23 / 82; 9 / 26 | 12 / 30 |
| Told failure, p99 | 130; 15; 18 | 575; 113; 15 | 10 |
| Change of cost, p99 | 62; 10; 4 | 1,253; 65; 30 | 5 |
| Sham among those, p99 | 30; 2; 3 | 704; 24; 6 | 5 |
| Crash, 10 a run | 91 / 436; 26 / 59; 23 / 65 | 600 / 2,536; 150 / 795; 93 / 442 | 30 / 80 |
| Pause | 127 / 1,262; 37 / 280; 33 / 95 | 1,389 / 2,315; 126 / 611; 103 / 540 | |
| Restart | 38 / 131; 0 / 77; 0 / 570 | 225 / 1,665; 36 / 732; 0 / 263 | |
| Crash amid 5 changes of links a second, 11 a run | 69 / 116; 58 / 135; 36 / 276 | Not run | |
| Cuts that lose a packet | 10; 1; 9 | 11; 1; 8 | One in five |
| Thousands late with no event, among links' changes | 115; 3.6; 6.2 | 1,133; 132; 14.5 | A quarter of 0.10.0's |
| False alarms, among links' changes | 1; 0; 0 | 169; 0; 0 | No more |
| Among routers' changes | 54; 0; 26 | 88; 57; 15 | No more |
| CPU for a link's change, ms | 166; 128; 142 | 301; 153; 139 | 100 |
| For a router's | 906; 824; 844 | 1,403; 1,377; 1,137 | 500 |
| The routers' cores among links' changes | 20.5; 14.9; 15.9 | 17.8; 20.1; 17.7 | |

Pooled over all three, our cuts read 13 / 93 and our crashes 32 / 436. The third run's 26 false alarms and its restart of 570 ms show that a storm can still happen on a calm host; its cause was not traced.
The median delay was 22.1 to 22.4 ms in earlier calm runs, against 23.1 to 24.1 before these changes. The one pair of runs that timed it beside 0.10.0 had theft of 7% and 2%, and read 25.6 against 23.3.

## What failed, and wrong guesses

- **That the quick cadence would end the storm at traffic's onset.** Alone it left one in four, and the largest.
- **No accusation at all while proofs are doubted** brought the twelve routers level with 0.10.0, at 1,399 and 252. But a crash in that time is then the storm that it was in 0.10.0, so we kept the middle way. Where whole routers stall, false alarms are still 2 to 12% more.
- **Stubs' control threads at nice 15** showed no gain beyond the noise in five runs, and need a privilege to undo.
- **Huge pages for the program's text, and for its heap.** The kernel of the measuring machine mapped none of the text and 80 MB of all 420 heaps, so the runs showed nothing.

FRR was not measured again: the only host that was free had 200 runnable threads. `bench/peers/scenarios/silent-1.toml` has lasting cuts and crashes for it.

## Dropped on paper

A dead process can be known at once. Its host answers with "port unreachable", or a small process beside it could send a sealed last word. That would also end M7's wait.
But a lab's router stands for a whole machine, which does neither, so the gain would have been the lab's alone. Linux also sends only six such errors in a burst, except over loopback, and data would draw them first.

## The floors

- **A crash in a network that has been stable for 3.5 s** makes a pair with no other two paths wait 300 ms. The fourth promise holds through a stall, and nothing tells a stall from a death sooner. No p99 over such crashes can be 80 ms.
- **Otherwise a crash costs the time to its alarm, and 5 to 20 ms** for the news to reach the sources. The alarm needs a missed answer, an inquiry and its return, and a missed echo: about 15 ms at this cadence.
- **CPU.** A wake-up of a control thread costs about 100 µs on this host, with a flat profile of which the kernel has 38%. A link's change takes three for each router, and a router's about ten.

## Links that lose

With echoes the saved schedule 7006076 broke recovery again, over a link that loses 40%. Such a link can lose the request or its echo, so a missing echo proves nothing there, and it now carries no requests.
The schedule holds with that rule. How the requests led to its loss was not traced, so the rule may have mended only its timing.

## Why echoes are out

The gate of 10,000 drawn schedules allows no downgraded packet in a stable network. With echoes, schedule 7576 had 19, after one false alarm of 3.5 ms on a rough host. With a missed echo no longer a proof, that schedule held and 4939 failed in the same way.
[Both were traced.](overdue-answers.md) The second was a fault of every build, and is mended. The first came from the proof itself, which takes two short stalls for a death.

The proof was what made crashes quick. Without it, three alternating runs of 420 routers showed no gain. Cells are by run, and the first pair had a hypervisor that took 33% and 15%.

| | No echoes | Echoes that only excuse |
| --- | --- | --- |
| Crash, median / worst of ten, ms | 118 / 2,068; 52 / 190; 43 / 64 | 92 / 1,969; 47 / 79; 69 / 130 |
| False alarms | 181; 2; 7 | 6; 1; 7 |

They may help on a host that is short of CPU, but that pair does not show it, since the theft differed. So they stay [a patch](../experiments/unfinished/echoes.patch), in which simulated routers now report a late worker too. It has not been through the gate in that form. `fc018ddd` has the proof.
The earlier runs on this page had echoes with the proof, and one run at 4,200 routers had echoes. The cadence and the other changes are in the product.
`SlowHub` once recovered in time with echoes, though they excused nothing in the simulator. It now does so without them.
