# The checker priced a drained router's drained link as one drain

**Found by** drawn schedule 66111410, in the search that followed [another fault of the checker](bug-checker-misses-a-mixture.md): "r5 sent a downgraded packet by no default route".

**Who was wrong.** The checker. Promise 2 speaks of default routes, and rule T2 says what those cost: a drained router's drained link counts as two drains. The routers and `plan` got that rule in 0.10.0, and the checker's own pricing did not.
Both of r5's links to r1 were suspect, which left it two ways to r2 worth comparing. Each has one link at the largest cost, which counts as drained:

| Way | By T2 | By the checker |
| --- | --- | --- |
| r4, r1, r13, which r5 took | One drain and 50.4 million | The same |
| r10, r11, r7, where r11 is drained and its link to r7 is the dear one | Two drains and 33.6 million | One drain and 33.6 million |

**Fix.** A router's drain adds to its link's, and to no worse penalty. That eases nothing: the checker now blames the hop that it used to pass, as `HeardRoute.CountsADrainedRoutersDrainedLinkAsTwoDrains` shows both ways.
We read the rest of T2 against the checker. Only standby links are missing, and no scenario can have one.

**Left.** Traces do not say which features routers advertised. So a saved run of 0.9.0, whose routers counted one drain, is judged by today's rule.
