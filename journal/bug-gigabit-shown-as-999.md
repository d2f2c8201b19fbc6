# A link of 1,000 Mbit/s showed as 999

**Found by** an independent model-run test of field use.

**Cause.** Flooding rounds a rate to one of 512 steps in a doubling. Three digits hide that error everywhere but just under a power of ten. The map and plans made from it took the figure over.

**Fix.** `show links` gives the figure with the fewest digits that floods as the same step.

**Test.** `test_a_stated_capacity_is_shown_as_it_was_stated`, an expected failure before.

**2.048 showed as 2.047,** as a later independent model-run test found. Both flood as one step. Where three digits do not suffice, a multiple of 8 kbit/s now goes first, so a stated 2.047 shows as 2.048.
