# Fewer wake-ups and datagrams under steady churn

## The problem

Among 4,200 real routers at 50 changes a second, control took 139 of the routers' 252 cores, on machines where a wake-up or a datagram costs far more than computing.
[Calmer flooding](calm-flooding.md) had been tuned at two changes a second. We counted each simulated wake-up on Corvel by its cause and by the kind of router.
A core router was woken once with news and twice by copies that it already had.

## What we built

For each router and change on Corvel, half upgraded. The counts are exact.

| Step | Load | Wake-ups | Datagrams | Bytes |
| --- | --- | --- | --- | --- |
| Before | `scale_bench --per-second 50 --seconds 3` | 1.95 | | 379 a link |
| 1 to 4 | The same | 1.60 | | 415 a link |
| 1 to 4 | 50 a second, with cuts too | 1.95 | 2.68 | 1,115 |
| Also 5 to 7 | The same | 1.64 | 2.48 | 1,020 |
| 1 to 4 | 5 a second, with cuts | 1.86 | 2.79 | 831 |
| Also 5 to 7 | The same | 1.34 | 2.34 | 707 |

1. A neighbour's digest is compared with our last 64. Under churn it was seldom our present one, so every backup was sent, and every link sent a summary each second.
2. Amid steady floods a failure is repeated with the next, and nobody wakes to read its acknowledgement. Quiet news leaves in batches.
3. The withdrawal of a suspect link wakes nobody, unless it cuts a router off.
4. A stub does not wake for its turn to install. Its link counts as short if it ever was, since a busy host had made all look long.
5. Where two planes run side by side, planned changes flood in one. At 5 a second that took cores' idle wake-ups from 0.50 to 0.37.
6. Upgraded stubs are not woken for planned changes at other stubs: from 0.49 to 0.26.
7. A doubt that holds no packet ends at the next beat: timers from 0.33 to 0.16.

Steps 1 to 4 were measured only together. They cost 9% more bytes, where we had expected fewer: what is repeated for safety outweighs the backups saved.
Step 5 has a price too. If a router of the first plane stalls, its partner and stubs hear a planned change up to 400 ms late for each link of the second. So failures still take every link.

## A fault in step 3

Quiet news makes a hop in one or two beats. We had asked only whether routes could wait for it, and forgot that promise 5 gives a restarted router's newest advertisement half a second to reach a neighbour.
400 drawn schedules held, but one in 10,000 did not (seed 4249): the router withdrew a suspect link, and the neighbour beyond it heard round a ring, over a second later.
Now all of a router's links are flooded promptly for 3 s after its sequence has leapt.

By reading, the kind remains, also for copies that change nothing, which were quiet before. A router on the way stays quiet if it saw the leap over 3 s ago, as when an impairment ends long after the restart,
or never saw one, because it restarted too. The advertisement is then late, but it changes no route. We have no schedule that shows it.
A general cure is to wake each router on the default route from the advertiser to the link's far end.

## Not built

- **Flooding along each neighbour's tree** would end the remaining copies, 0.4 wake-ups. A core would keep four more trees, and two failures at once would leave routers to the backups.
- **Planned news that carries its age,** and rides on other floods until a common deadline, might halve the floods. It needs every router to take part, and a new notion of when a change takes effect.
- **Skipping the turn of a change that moves no next hop.** Two such changes can move one together, and routes that are spelled out would be stale for the trail rule.
