# A starting border passed a black hole that it had yet to read

- **Found** while [look-ups](unread-routes.md) were built, and kept as a known issue.
- **Cause.** Linux answers a look-up with an error and no prefix, which could be an aggregate's.
- **Fix.** At the first such answer the router lists the table's discarding routes. Linux filters by type, so there are few batches to begin again.
- **Test.** `FollowedTable.LetsNoFloodedPrefixHideAnUnreadBlackHole`, which was an expected failure. There is none on real routers.
- **Cost.** Three walks of the table, during which no other destination is looked up. It was not timed at full size.

**The route to fall back on** is still unknown until it has been read, and such packets are dropped. Asking about a neighbouring address can find the next shorter prefix, and naming an interface finds the routes by the host's own circuits.
Neither shows a second route of the same prefix by the device, so both would trade a counted drop for a wrong exit. They were given up on paper.
