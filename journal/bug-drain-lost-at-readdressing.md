# A reload of a link's address lifted its drain

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** After `neighbor` was edited and reloaded, the drain and the cost were gone, and about 370 of 500 packets took the link.

**Cause.** A reload took a port with another address for another link, while a restart knew ports by number.

**Fix.** Both know a port by its number, which is never given to another neighbour anyway.

**Test.** `tests/e2e/operations/test_confirmed_changes.py`, and `Reload.APortWhoseNeighborHasMovedKeepsItsDrainAndItsCost`, which replaces a test that
asserted the bug.

**Cost.** A port that really is rewired stays drained until it is undrained.
