# A router works only beside 0.10.0 and later

**Problem.** Links tested twelve capabilities and routing five features, though every supported router has them all. Each test kept a second behaviour alive, such as shedding by age
and guessing which duplicates were repairs. The tests built three old releases for them.

**Decision.** Upgrades pass through 0.10.0. The second behaviours are gone, and the bits are still sent, since 0.10.0 tests them.

## Knowing an old neighbour

| Option | |
| --- | --- |
| By its capabilities | Not enough. 0.9.0 has all of 0.10.0's. |
| By the features in its advertisement | Not built. They come after the session has opened, and the link would flap. |
| By the digest in its hello, which 0.10.0 added | Chosen. |

0.10.0 leaves the digest out while its database is empty, which is so if a hello reaches it before its first turn. Only an answer can be that early, so an answer with no digest is dropped without blame, and the offer that follows decides.
An end that waits for a roaming neighbour never offers, so there the answer decides.
This release is known by a capability of its own. At first it stated a digest of 1 for an empty database. Those 8 bytes shifted the simulator's timing, and in `Balancing.CapacitiesNeedNotBeConfigured` a sound link ended as shrunk.

## An old router elsewhere

One can sit behind a router of 0.10.0. More likely it is dead and was never retired, so that only its advertisement is left. 0.10.0 then ignores standby links, or does not add drains up, across the whole network.

| Option | |
| --- | --- |
| Ignore its features, as first planned | Routers of the two releases would price links differently for as long as the advertisement stays, and the trail rule would drop packets between them. |
| Refuse its advertisement | Digests would never agree with those of 0.10.0. |
| Keep the two conditions on prices, and name the router | Chosen. It costs two lines, and `show status` and the log say what to upgrade or retire. |

Nothing else allows for it. A living one may be sent jumbo packets that it drops, or keep its prefixes awaited for longer.
