# `config check` and `show` disagreed with the router

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** `config check` passed broken link-local links. `show flow` named a path for multicast, and the wrong one for 15 of 40 ESP
flows. `show neighbors` failed on a 0.6.0 router, in the middle of the upgrade.

**Cause.** Link-local addresses were left out of the check. `show flow` had its own idea of admission and of ports, and no word for what it
cannot know. The table demanded every member.

**Fix.** A link-local link is judged if the two ends have each other's addresses, and either each other's ports or addresses that appear
nowhere else. `show flow` uses the router's own tests, and says when an SPI, a GRE key or a flow label decides. The table shows `-` for what
is missing.

**Test.** `tests/e2e/operations/test_true_answers.py`.

**Cost.** None measured.

**Tried, and left.** Matching by address alone fails two routers that are no neighbours, when only some files are given and every link has
`fe80::1` and `fe80::2`. So with those two a wrong port number is still not found.
