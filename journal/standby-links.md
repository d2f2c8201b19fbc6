# A standby link is a penalty between clean and drained

A backup line could be kept idle only by draining it. Then draining the main link for maintenance left the two equal, and an `undrain` ended the arrangement.

| Option | |
| --- | --- |
| Advertise it as drained | Not built. It works beside 0.8.0, but has that first fault. |
| A full class of penalty, dearer than 255 links of the class before | There are no bits for it: the three classes and the eight degrees of loss use all 64. |
| The one free bit, 2^32, between the dearest clean path and a drain | Chosen. No other cost changes. The price is that two standby links in a row weigh as much as one drained link. |

Routers that disagree on the penalty disagree on default routes, so it counts only while all advertise it. *All* was at first the routers of the graph's shape.
But a shape keeps a dead router only where it was seen alive, so with a dead 0.8.0 router one that restarted would have differed from the rest for good. It is now every router in the database that is not retired.
Counting only reachable routers would also agree, but would move traffic twice at each restart of the last old router.
