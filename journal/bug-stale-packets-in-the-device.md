# A resumed router sometimes delivered all that its device held

- **Found by** an independent model-run check of clients' records.
- **It showed** in about one pause of twelve, as packets delivered 8 s late.
- **Cause.** The device was emptied after a long gap only if the last poll had found it readable. A pause that began just after a poll was seen by a round for which it was not.
- **Fix.** It is emptied after any such gap.
- **Test.** `test_what_waited_in_the_device_is_dropped_though_the_last_poll_found_it_empty` holds the worker at that place with `ptrace`.
- **A socket's first read** dropped nothing either. The shortest wait so far counts as none, in case the process sees another wall clock than the kernel, and the first wait was the shortest.
  It now starts from a message that the router sends itself: `test_a_resumed_router_drops_what_has_waited_for_seconds[False]`.
