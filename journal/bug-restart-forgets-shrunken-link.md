# A restart forgot that a link had shrunk

**Found by** an independent model-run audit on real routers. With no `capacity_mbps`, a restarted router returned to the link and lost 65% to the end.

**Cause.** What the link used to carry was only in memory.

**Fix** (rule B6). The neighbour keeps that rate, and floods it while the link falls short. It also measures it itself, for a link that shrinks during the restart.
The state folder was the other choice. It would not serve an empty disk, and would need writing as traffic grows.

**Tests.** `Room.RestartsDoNotBringAShrunkenLinkBack` and `Room.ALinkThatShrinksAsItsRouterRestartsIsLeft`. Real routers lose nothing from 1 s after the restart on.

**Cost.** A new item, which older routers ignore, and one addition for each datagram received.

**What is left.** Both ends can forget if they restart at once, and a neighbour of 0.9.0 keeps nothing.
