# The wire checker blamed routers for going round a router that really stalled

**Found by** `test_every_promise_holds_on_the_wire[stale]`, on a busy machine.

**How it showed.** Router 4 stood still for about 35 ms, and its four neighbours costed it out. 42 routes were then not the cheapest, and one packet was downgraded.
1.2 s later a probe left its default route, which met its trail two hops on.

**Cause.** The checks of a stable network rested only after stalls that the ordeal had made. And rule P2 tries recent costs, for up to 1.8 s, when the default route meets
the trail anywhere; the checker looked only at the next hop.

**Fix.** A stall is also taken from the capture: an advertised alarm on a sound link, together with data or a poll on that link that went unanswered for 12 ms. An alarm alone
excuses nothing. For 2 s after a stall, a default route that meets the trail is not demanded. No promise's check rests.

**Tests.** `test_an_alarm_shows_a_stall_only_if_the_capture_shows_the_silence`. The doctored records of those checks must still fail.

**Cost.** A router that stalls by itself no longer fails these four checks, and is only counted.
