# A policer's bucket is taken for the link's rate

- **Found by** an independent model-run test of the links. **Open,** and new in 0.8.0.
- **How it showed.** With no `capacity_mbps`, a burst of 5 s through a constant policer got the link found shrunk, in four runs of four. It stayed out for 10 minutes, padded, and a pair stopped spreading.
- **Cause,** from reading. The most that a link has delivered for 300 ms is its proven rate (B6), and a bucket can last longer.
- **Not fixed, and no fix was tried.** To the sender an emptied bucket looks like a link that has shrunk. The verdict stays, since without it a shrunken link loses packets without end; see [its decision](shrunken-links.md).
- **Related.** A later independent test found a full link left for 1.8 s in four runs of six, when TCP in the assured class filled it. That has no test.
- **Test.** `WatchedLink.StillTakesAnEmptiedBucketForShrinking`.
