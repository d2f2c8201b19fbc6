# A restart just after a cost change lost packets between other routers

**Found by** the outage benchmark, and shown every time by an independent model-run test of routing: 140 to 200 ms.

**Cause.** A returning router installs every change at once, and has no former costs to fall back on. A neighbour that had not yet had its turn routed through it, and it could only hand the packets back.

**Fix.** A router installs a returning router's links no sooner than the planned changes that it is still holding back. Routers may disagree on that moment, but they all know the former costs, so rule P2 covers them.

**Test.** `Return.JustAfterACostChange…`.

**Cost.** Amid planned changes, transit returns to a restarted router up to 350 ms later. Otherwise none.
