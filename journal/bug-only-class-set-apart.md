# An overload in the assured class costed out a sound link

**Found by** an independent model-run audit of the links, in 8 of 18 runs on real routers.

**Cause.** The class seemed to lose alone, beside default traffic that had passed before the link was full. It got a pace of its own, which counts as a limit by the underlay.

**Fix** (rule L6). Only a class that has been delivered within 150 ms of it can show that the link has room.

**Test.** `Rate.AFullLinkIsNoLimitOnItsOnlyBusyClass`.
