# A customer's backup circuit is in place beforehand

**Problem.** [Steady routes](borders-name-the-egress.md#steady-routes) keep BGP from hearing of a border's crash for 1.8 s. Exits had flooded default routes to fall back on, but a dual-homed customer had only BGP. It lost 1.9 s at a crash, where 0.10.0 lost 0.9 to 1.2, and 1.1 to 1.8 s in four flaps, where that lost under 0.1.

| Option | Verdict |
| --- | --- |
| A shorter delay for all | A stall of 1.2 s must change no route, so it could fall by only 0.3 s. |
| Neighbours flood "port unreachable", which tells a crash from a stall | It does nothing for a host that dies, and a service manager restarts a process anyway. Not built. |
| Both borders flood the customer's prefix, as they could already | The installed route then beats BGP's, and the nearest circuit takes the traffic, whichever BGP prefers. |
| Only the backup floods it, as impaired | The primary must claim it too, or its packets wait for it. |
| **Both flood it, and what a border floods from `advertise_table` comes behind BGP's routes** | Chosen. Default routes were treated so already. |

A feature bit says that the owner is a border. A mark on each route would have spared a border's other learnt prefixes the change, but FRR can set neither a route's metric nor its protocol.
Routers of 0.10.0 do not know the bit, so the conversion adds customers last.

That serves packets to the customer. Those from it need its border's own BGP to withdraw, so two shorter waits were tried there:

- The watcher waited 0.9 s for a successor, and not 1.5. On an overloaded host a restart then missed that and changed routes, so **this was undone**. The table was measured with it: add 0.6 s to the second figure of its first two rows.
- A router that loses its last link with no silence or restart before removes its routes at once. The 0.3 s are for news of a restart, and such a router has none to wait for. A short flap of a border's only link so rewrites its table, as on 0.10.0.

## Results

The example of `docs/guide/bgp.md`, with default timers and 200 packets a second in each stream. Milliseconds lost, to and from the customer:

| Edge | 0.10.0 | Steady routes alone | Now |
| --- | --- | --- | --- |
| crashes for good | 835 to 975; 15 to 70 | 1,850 to 1,970 at worst | 35 to 155; 930 to 1,015 |
| gets `SIGTERM`, and stays away | 15 to 130; 45 to 105 | 1,500 at worst | 0 to 60; 1,000 to 1,070 |
| loses its links four times | under 100 | 1,100 to 1,800 | 10 to 230; 20 to 270 |
| stalls for 1.2 s | not run | not run | 50 to 65; 1,205 to 1,230 |
| restarts | 20 to 150; 40 to 110 | 0 | 0; 0 |

Each range covers BIRD and FRR, and both IP versions, in one or two runs on a busy host. The higher figures for flaps are FRR's. The three changes were not timed apart: the flooded routes act on the first figure, and the two waits on the second.

A crash or a `SIGTERM` with no restart still costs the customer's own packets 1.5 s. Neither can be told from the first half of a restart, which must change no route. The packaged unit stops by `SIGINT`.
A border that shares a prefix takes 1.6 s to exit on `SIGTERM`, and not 0.6, since BGP keeps naming it. It forwards meanwhile.

Both borders now own the customer's prefix, so the default source check admits it at either circuit. That had been a known issue.

`bench/bgp/run` afterwards, once, on an overloaded host: a cut exit lost 0 packets beside BIRD and 6 beside FRR, and 0 to 7 in five cuts beside 1.45 million routes. Of twelve restarts and stalls one changed routes: a stall that was meant to last 2 s outlasted the watcher's 2.3.
