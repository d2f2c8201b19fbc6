# Packets lost to the host raised no alert

**Found by** an independent model-run test of the operator's tools.

**How it showed.** No example alert read `delivery_failed`, `stale`, `send_failed`, `tun_malformed`, `underlay_refused` or `routes_left_out`.

**Cause.** The test of the alerts went through every reason for a drop, but these are counted among the host's events.

**Fix.** `PlantainHostLosesPackets` and `PlantainRoutesLeftOut`; `PlantainOverloaded` also reads `stale`.

**Test.** `test_every_loss_to_the_host_raises_an_example_alert` raises each of the host's events under Prometheus, and names those that lose nothing.
