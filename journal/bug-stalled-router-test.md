# The test of a stalled router failed under ThreadSanitizer

- **Found by** the full CI on 0.7.0: 149 of 400 packets arrived.
- **Cause**, by reading. The test waited for the ingress to admit each packet, so on a slow build its stall of 200 ms lasted over the 500 ms for which a link queues.
- **Fix.** The test was wrong. It sends the same 400 packets by the clock, stalls for 200 ms, and still requires every one, in order.
- **Test.** `StockHost.AStalledRouterLosesNothingAndKeepsTheOrder`.
