# One blocked port left a router stale, or a link flapping

**Found by.** Independent model-run checks of routing and of clients' records.

**How it showed.** With the link-state port blocked after the link was up, a router lost all 13,000 packets after a failure elsewhere, and
said that it had converged. With the beat port blocked, the link fell every 0.8 s.

**Cause.** Beats alone kept a session, and each kind of datagram only ever went to its own port.

**Fix.** Either port stands in for the other. After two timeouts in a row from a neighbour that beats, flooding tries the beat port for 2 s.
A router that misses beats while data is answered asks at the control port, and is answered there at once. A router whose digest has
differed from a neighbour's for 1 s, with neither changing, has not converged.

**Test.** `tests/control/flooding_faults_test.cpp`. Both scripts now lose nothing.

**Cost.** With the link-state port blocked, news takes up to 0.7 s over that link, and nothing is logged until its session ends.

**Tried, and left.** Ending the session would have cut off a router whose links all have the filter, though its data and beats pass.
