# A stall sent a shared prefix's packets to its farther owner

**Found by** the wire checker, with stalls, and shown again by an independent model-run check of a recorded run.

**Cause.** The nearest owner was chosen by distances that had the suspect penalty in them.

**Fix.** For as long as a failure may be a false alarm, owners are compared by their steady distances. If only suspect links lead to the owner and another could take the packet, it waits at the ingress (rule M7), and its owner is chosen anew when the doubt ends.

**Test.** `test_a_shared_prefixs_packets_wait_for_a_stalled_owner_but_not_for_a_dead_one`.

**Cost.** When an owner crashes or is cut off silently, its shared prefixes move 300 ms later. The packets of that time are late, not lost. An owner that stops, or loses carrier, yields at once as before.
After a failure that only lengthens the way to an owner, that owner is kept for 350 ms.
