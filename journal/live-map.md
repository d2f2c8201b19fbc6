# The live map

**The problem.** Nothing showed the whole network, though every router holds it.

The page is served by the command line and not by the router, so a router opens no new port, and a browser can ask it only three fixed questions. One answer serves all viewers,
and is kept for half a second or more. It polls, since a pushed stream would need a subscription in the control thread.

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

## What a test in a browser found

- **Keeping an answer for ten times as long as it took was wrong.** A router that had stalled for 1.5 s answered as it woke, with all its neighbours lost, and that view stood for 8 s and hid real cuts. The rest now follows the answer's size, 1 s for each MB, which no stall changes.
  The page judges the view's age by its own clock, since a paused router gives no error for 8 s.
- **Paths were drawn between routers, over the links.** One lay on the dead one of two parallel links. Eight colours and a dash also collided with the links' states. They are now bands of one colour, under the link that each hop's port names.
- **Drawings were scaled to the window,** lettering and all. They are now laid out again in pixels.
