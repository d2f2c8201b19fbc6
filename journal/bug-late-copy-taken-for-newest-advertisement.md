# The wire checker took a late copy for a router's newest advertisement

**Found by** `test_every_promise_holds_on_the_wire[lab]`, which failed now and then on `restart`. The cause is from reading.

**Cause.** Once the network has settled, nobody may hold a newer advertisement of a restarted router than its own. "Its own" was the
last one in the capture. The lab holds each datagram for its link's delay, so sequence 9 on a slow link can be captured after 10 on a fast one.

**Fix.** It is the newest that the router's last process sent. A session belongs to the process that first advertised in it, so
a killed process's last words do not count for its successor.

**Test.** `test_a_restarted_routers_newest_advertisement_is_not_the_last_one_seen`: two late copies pass, and two records in which
the new process really stays behind the old one fail. **Cost.** None.
