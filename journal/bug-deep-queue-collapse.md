# A full link with a deep queue collapsed

**Found by** an independent model-run test of the links.

**How it showed.** 40 Mbit/s into 10, behind 1,000 packets of queue and with no `capacity_mbps`: 1 to 2 Mbit/s arrived in time, and the link went down.

**Cause.** Behind a queue, bursts arrive whole and far apart. That passed for a late host, which ends an unconfirmed pace, so the backlog flooded the queue again.
The model then showed two more. After a flood, datagrams left so late that they expired before their answers came, which also looked like a pause.
And one noisy round could decide that a queue of a second was not draining.

**Fix.** While a delay stands, a gap is a late host only if a poll is then answered promptly. Unless the link has room at its `capacity_mbps`, a datagram that has waited 750 ms for the pace is given up.
Whether a queue drains is judged over half its length. The same run then delivered 9.1 Mbit/s in time, and the link was never suspect.
A [later fix](bug-busy-neighbor-taken-for-full-link.md) narrowed the first rule, and deals with hosts that stall.

**Wrong guess.** That a late host's newest datagram shows a short delay. The sender holds data back in a silence, so it does not; only polls do.

**Tests.** `TrueRate.IsKeptUnderOverload`, with deep, shallow, shaped and policed links, and ones that are full both ways.
**Cost.** At a learnt rate a packet waits 750 ms at most, and not a second. At first that held for every rate, and an independent model-run test lost a fifth of
a light class's bursts to it on a link with room: `Queues.LetALightClassesBurstWaitOutItsLifetime`.
