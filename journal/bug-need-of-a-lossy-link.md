# A lossy link was used, or left, for the wrong reasons

**Found by** an independent model-run audit on real routers, in four forms:

| Case | Lost before | Now |
| --- | --- | --- |
| Others overload the way round in the opposite direction, which brings back a link that loses 25% | 2.4% | None |
| A link that loses 3% is costed out every 2.5 s, beside a way that is too small | 2.4 to 3.3% | None |
| It is left for a way that is 3% too small | 2.8% | 2 of 9,945 |
| It is left for another owner behind a thin link | 56% | None |

**Cause.** Need was judged by the way round's figures alone, above a floor of 5%, and only on the way to the neighbour. Nothing asked whether the return helped.

**Fix** (rule B7). `NeedWatch` brings the link back for any loss above what repair leaves, and then keeps it only while it carries what the culprit has no room for. Each end counts both directions, so the two agree.
TCP overruns any way. A need that is not borne out therefore acquits the culprit for a minute, which replaces the floor. `SharedPrefixes` finds the routers that own prefixes together, and the ways to them count too.

**Tests.** `Room.ASlightlyLossyLink…`, `Room.AnOverloadThatALossyLinkCannotRelieve…` and `test_a_slightly_lossy_link_stays_in_use_while_its_way_round_is_too_small`.

**Cost.** An overload that the link cannot relieve may bring it back for a second each minute, or for three if it is harmless. Of 1,000 drawn schedules with transfers, 89 fail against 88.

**What went wrong first.**

- The far end graded the link seconds later, and ran a trial of its own. It now goes by the near end's, before it advertises the grade.
- Foreseeing a need from flooded loads, with no trial, kept links for the sake of hops that their traffic would never take. The drawn stories found that.
- Counting a lossy way round's every overrun mistook the dips of its rate search for need.

**What is left.** A way that is only slightly too small takes over 2 s to overflow. Traffic that begins within a minute of an acquittal, and overloads the way by under 5%, waits for that minute.
