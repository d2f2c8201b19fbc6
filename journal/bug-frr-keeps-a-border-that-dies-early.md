# FRR kept a border that died within 5 s of FRR's start

- **Found** when `coalesce-time 0` let the example's tests kill a border a second or two sooner. Two of them then failed in most runs.
- **It showed** as an IPv6 next hop that stayed valid by the loopbacks' black hole, so the dead border went on announcing the customer.
- **Cause.** Zebra attaches a new route map only after its delay of 5 s. FRR 8.4 then looks at IPv4's next hops again, and at IPv4's once more where it means IPv6's (`zebra_nht_rm_update`).
- **Fix.** The recipe has `zebra route-map delay-timer 0`. With a delay of 60 s, 4 of 4 early kills showed the bug; with none, 0 of 12.
- **Test.** `test_a_border_that_stays_crashed_draws_no_traffic`, which kills the border about that early.
