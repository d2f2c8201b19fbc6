# Offers to dead neighbours delayed flooding

**Found by.** An independent model-run stress test.

**How it showed.** With 250 neighbours switched off, 3 of 50 changes took over 400 ms to cross the router.

**Cause.** Their offers waited for ARP, and filled the control socket's send buffer.

**Fix.** Offers leave by the port's second socket, which sends nothing else. A neighbour that comes back sends offers of its own, and the
answers leave by the first.

**Test.** `tests/e2e/links/test_dead_neighbors.py`. The script that found it now shows 0 of 50.

**Cost.** None measured.
