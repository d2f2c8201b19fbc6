# A change of release put an undone trial back, on a box with `[igp]`

- **Found by** an independent model-run test of upgrades.
- **It showed** as a start with the rejected keys and prefixes, from 0.9.0 to 0.10.0 and back. The fallback was deleted.
- **Cause.** The fingerprint is a hash of the configuration as the router writes it. With `[igp]`, 0.10.0 has another default for `access.mtu_bytes`, and always writes it. So the same files looked edited.
- **Fix.** The fingerprint leaves that line out where 0.9.0 does. Whether the files equal the fallback is decided by their whole texts. A fallback that 0.9.0 wrote keeps the MTU that it ran with.
- **Wrong guess.** The first fix removed any `mtu_bytes = 1500` after `[access]`, and so took that of `[igp]` when the other was 9,216. The test's third case caught it.
- **Test.** `test_an_undo_beside_an_igp_outlasts_an_upgrade_from_0_9_0_and_the_way_back`.
- **Cost.** After an undo on such a box, to add or remove `mtu_bytes = 1500` and nothing else takes a reload. A restart alone does not see that edit.
