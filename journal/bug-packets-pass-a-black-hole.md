# Routes that are not unicast were misread

**Found by** an independent model-run test of the kernel's tables. Packets for a dead router's customer passed the aggregate's black hole and left by the upstream. A `throw` route discarded all that it covered.

**Causes.** The table of own exits had a copy of the default route, but not of the black hole between it and the dead route. `KernelRoute::is_throw` was never set.

**Fix.** Routes that discard or throw are copied too, and first. An exit with `encap`, which cannot be copied, now refuses its packets instead of leaving them to a shorter copy.

**Tests.** Two in `test_wrong_exits.py`. `test_drawn_tables.py` compares a border with `ip route get` on a plain host. Its three seeds fail on 0.9.0, and 24 passed after these fixes. It judges only settled states, and draws no multipath routes.

**Cost.** A few more routes in the kernel.
