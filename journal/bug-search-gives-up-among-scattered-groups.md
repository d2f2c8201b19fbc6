# The search for a pair gives up among scattered risk groups

- **Found by** the benchmark `paths_risks`.
- **It shows** with each link of 4,200 routers in two of 64 groups, at random. A pair then shares a group that it need not.
- **Cause.** The problem is NP-hard, and [a plan's work is bounded](shared-risk.md). A source's hard destinations use up the allowance that all of them share.
- **Not fixed.** Without the bound such a source took 93 million of work, over 20 s of CPU, for the quick stage alone. No new cure was built.
- **Test.** `SharedRisk.StillGivesUpAmongScatteredGroupsInALargeNetwork` is expected to fail. It finds the better pair by planning that destination alone. On 420 routers it finds none.
