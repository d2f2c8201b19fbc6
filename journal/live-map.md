# The live map

**The problem.** Nothing showed the whole network, though every router holds it.

The page is served by the command line and not by the router, so a router opens no new port, and a browser can ask it only three fixed questions. One answer serves all viewers,
and is kept for ten times as long as it took. It polls, since a pushed stream would need a subscription in the control thread.

## Placing 420 routers

Routers flood no coordinates. Each layout was drawn for Corvel in Chromium, and looked at:

| Layout | Time | Result |
| --- | --- | --- |
| By hops, as the lab's report does without coordinates | 0.15 s | Unreadable. The 300 access routers fan out across the core, or lie on each other. |
| By costs, then pushed apart | 0.42 s | Worse. We took costs to follow distance, but access links are dear on purpose, to keep transit off them. |
| The core alone by hops; each router that hangs on a hub gathers round it; then pushed apart | 0.20 s | Chosen. Sites and the links between them can be told apart. |

## Other routers' paths

A router knows only its own paths. Flooding shares would add to flooding at rest, so for any other source the page runs the routers' planner on the live map, and says so. A test compares that with the real router's answer.

The dashboard's queries are tested against Prometheus. The file has not been opened in Grafana.
