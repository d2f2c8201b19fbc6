# A class lost packets on a full path, beside one that it may use

**Found by** an independent model-run reading of the promises against each other. The manual said "however full it is", and recovery excuses no such loss.

**How it showed.** A `shortest` class of 14 Mbit/s kept to a link of 10, beside an idle way of 100. So did a `fastest` one, and the flows that `avoid` had moved.

**Cause.** Classes did not read prices.

**Fix** (rule C6). A link that stays too full at the price of 5 keeps e^(5 - price) of a class's flows. That is how a pair's floor gives way, so the pricer needed no change. The others take the spare, or their ordinary path if that is allowed.
The shares are looked up when a packet is stamped, so no class searches again for a price.

A price alone would have moved voice off a link that bulk traffic fills, though voice passes that traffic and loses nothing. So a full link now says whether it has refused the expedited or the assured class, in an item that older routers flood unread.
A higher price for classes than for floors was dropped on paper: traffic that cannot move takes a price to the top anyway, and the extra steps would not fit in 2 s.

**Tests.** `FullClass.*` in the simulator, and `test_a_class_sends_another_way_what_its_path_has_no_room_for`.

**Cost.** While any link is full, a class's packets are hashed and their hops looked up. That was not timed. Flows that give way have a longer path.

**Left.** Voice and the assured classes stay on a full link of an older router. A class's flows are not placed by their size, so a few large ones can go back and forth.
