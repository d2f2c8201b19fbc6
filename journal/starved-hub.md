# Leaving a starved hub that cannot say so

## The problem

In [run 9](runs-at-4200.md), traffic with a way round was lost for 4.7 s on a PoP of 14 routers that was left a fifth of a core. Its machine was otherwise calm.
`starved.toml`, cut to 13 s and half its rate, shows the same among 420 routers on one machine: recovery broke in nine runs of nine.

A print at each reading of the links showed why. A sender sees its backlog after 0.3 to 0.9 s. But every rule waited for the starved router:

| Rule | Needs | Which came after |
| --- | --- | --- |
| [Self-drain](self-drain.md) | Three rounds of its worker, and two turns of its control thread | 1.3 to 4.4 s, for the hubs of large PoPs |
| [Shedding](bug-traffic-stays-on-a-starved-router.md) | Its grants, and deliveries in four readings of six | 2.2 to 4 s, since it answers in fits |
| Silence | No answer to data | Often never: its worker answers a little, and that also keeps the session without beats |

## Options

Each row is of runs on one virtual machine of 32 cores, of which the hypervisor took 1 to 28% in a run's worst second. The first row's runs were spread among the others.

| The sender holds the link down if a third of 0.6 s of traffic is outstanding, and | Held | Seconds to 99.9% |
| --- | --- | --- |
| No such rule | 0 of 9 | 2.2 to 4.2 |
| The neighbour states a lateness of 800 ms | 1 of 8 | 1.8 to 4.1 |
| That, or its beats have stopped for 350 ms | 4 of 4 | 1.4 to 1.7 |
| Missing beats count only with no pace and no repairs | 1 of 2 | 1.8, 2.6 |
| They count only with no repairs and an end short of CPU | 2 of 3 | 1.6 to 2.0 |
| That, once a way round is known | 2 of 4 | 1.3, 1.9, 2.0, 2.5 |

We had guessed that the stated lateness would do. It came as late as the drain, since the same thread sends both.
The third row was best, but would take a congested link's missing beats for starvation. The fourth still fired in drawn schedules, where no router is starved.
With the last, 1,500 drawn schedules have the fingerprint that they had before. So few runs do not show whether the guards cost anything.

Its two misses were of 6 and 7 destinations, against 47 to 308 without the rule. They were not traced. With a tenth of a core, links fall silent, and all three runs held with or without the first version.

## What it lacks

An independent model-run reading approved the change to `test_traffic_leaves_a_starved_router_for_a_way_with_room`, which now accepts this verdict too. It found three gaps in the rule.

- It does not compare the way round, as B7 would. That is so on purpose, as for a self-drain: the heir of one starved hub is often its twin, whose loss would bring the traffic back. But a thin way round then loses more (K103).
- If the traffic itself causes the lateness, the link returns every few seconds, and nothing damps that.
- The sound direction is moved too.
