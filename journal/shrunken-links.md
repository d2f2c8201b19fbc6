# Why a link that has shrunk is not costed out

A default route stays on a link that has shrunk below its traffic, and only upgraded routers steer round it. Costing such a link out was thought through, and not built.

- A link that was always slow looks the same, unless `capacity_mbps` is set or it once carried more. Legacy routers that are offered more than a sound link carries have no remedy: all of a destination's traffic takes one shortest path, and moving it moves all of it.
- Nothing tells whether the way round has room. If it has less, costing out loses more.
- A link that is costed out carries nothing, so nothing shows that it is mended. Trying it with customers' packets loses some at each try, which breaks promise 3, and trying rarely breaks promise 4.

The last needs links that measure their rate with padding. Until then the cure is to drain the link, or to upgrade a router ahead of it.
`test_legacy_routers_leave_a_link_that_has_shrunk_below_their_traffic` is the expected failure.

The campaign still gives its slow links room (`leave_room`). Without that, 1 of seeds 1 to 1,000 breaks promise 3: seed 50, a ladder of 129 routers with one link of 2 Mbit/s. Whether that network had room was not worked out.
