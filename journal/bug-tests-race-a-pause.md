# Two tests raced a paused router

**Found by** three runs of the small networks' tests, at up to six times their usual crowding, and 34 of the witness's. In a copy of the tests every ordered comparison logged its two sides, so that we could also read the narrow margins of those that passed.

- `test_a_change_that_times_out_says_that_it_may_still_apply` got answers from a router that it had sent SIGSTOP. Linux stops the other threads only once one has run and taken the signal. `Router.pause` now waits for that.
- `test_a_paused_router_is_lost_by_all_its_neighbours…` saw no proof in five pauses, once. The host was late, which rightly leaves a failure to the timers. But its tries were not independent either: it read both neighbours when the first had spoken,
  and then ended the pause so soon that a proof which it had missed was refuted, with all later ones. It now waits for both, and lets the sessions end. It still asks for one proof in five pauses.

We tried to ask for a proof of the first failure, with patient timers. All 48 runs failed: with those timers no proof came at all.
