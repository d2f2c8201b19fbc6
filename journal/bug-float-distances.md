# A drained router sent to a prefix's far owner

**Found by** independent model-run tests of routing and of a recorded run: all 200 packets went to the owner at cost 500, and none to the one at 10.

**Cause.** The forwarding table held distances as `float`. Beside a penalty of 2^33 they were rounded to 1,024, and the lowest id won.

**Fix.** They are the exact 64-bit costs. **Test.** `test_a_drained_router_keeps_to_the_nearest_owner_and_off_its_drained_link`. **Cost.** A default route takes 16 bytes, not 8.
