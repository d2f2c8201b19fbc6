# TCP takes a link with a deep queue down

- **Found by** an independent model-run test of the links. **Open, with no test.**
- **How it showed.** Behind `tbf rate 20mbit burst 2m latency 50ms`, a queue of 0.9 s, and with no `capacity_mbps`, each of six starts of four TCP streams took the link down for 1 s. On 0.7.0 only the first of three did.
  After this release's last changes to rates, one run went down once.
- **Cause.** Not traced. The queue is longer than the 800 ms of silence after which a link is dead (L3). It does not show with half the bucket, or with `capacity_mbps`.
