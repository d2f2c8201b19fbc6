# Traffic took a thin backup though the IGP's route worked

- **Found by** an independent model-run test among stock routers.
- **It showed** when a transit box's router crashed: 54% lost for good. Reading showed the same, with no fault, for a box whose main link is a LAN.
- **Cause.** No tunnel could follow the IGP's route, and any clean way kept the capture.
- **Fix.** Rule I9 makes tunnels across a box that does not answer. Falling back on the IGP would not do: a box that has lost power looks the same, and the IGP takes its dead interval to find that. Where the map itself shows that no tunnel can follow, traffic does stay with the IGP (I7). The run loses 0 of 18,004.
- **Test.** `test_traffic_keeps_to_the_igps_route_across_a_box_whose_router_has_crashed`, `TunnelsAcrossAnAbsentRouter.*` and `Twins.ALinkThatIsDearerThanTheLanBesideItIsADetour`.
- **Cost.** Tunnels are chosen twice while a box is absent, and a few come and go as a network starts. Pairs that stay with the IGP do not spread.
