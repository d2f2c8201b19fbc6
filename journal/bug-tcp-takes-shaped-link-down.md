# TCP takes a link with a deep queue down

- **Found by** an independent model-run test of the links. **Fixed up to a queue of 1.2 s.**
- **How it showed.** Behind `tbf rate 20mbit burst 2m latency 50ms`, a queue of 0.9 s, and with no `capacity_mbps`, each of six starts of four TCP streams took the link down for 1 s. On 0.7.0 only the first of three did.
  After this release's last changes to rates, one run went down once.
- **Cause.** Not traced. The queue is longer than the 800 ms of silence after which a link is dead (L3). It does not show with half the bucket, or with `capacity_mbps`.
- **Fix.** [A session outlasts beats that a queue holds up](flooded-links.md). Four cases with queues of 0.85 to 1.7 s all ended the session on 0.8.0. Only the longest still does, which was not traced.
- **Deeper queues,** traced later in the model. The *receiver* of the burst ended the session: the answers to its polls stood behind the data. Once it had judged the link silent it stopped noting that data still came, and its limit was 3.2 s anyway.
  While the link is heard and nothing later has been answered, workers and beats now wait up to 8 s. The link is still costed out after 1.2 s. Test: `Rate.ABurstThatTakesSecondsToCrossWithdrawsNoLink`.
- **Cost.** A link that drops all of our data and polls, but brings the neighbour's, is withdrawn after 8 s instead of 2.
- **Left.** A delay that grows by 2 s with nothing on its way looks like a cut: `Session.StillEndsInAQueueOfTwoSecondsThatFillsAtOnce`.
