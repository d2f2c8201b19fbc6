# BGP's routes among stock routers

**Problem.** A box captured only what another box floods. A BGP route reaches Linux with the IGP's next hop in place of its own, so nothing said which box it was for, and none of its packets spread.

A box must go on forwarding when its router is dead, and must choose the same exit as the stock routers round it, or packets circle.

| Option | Verdict |
| --- | --- |
| Read each route's BGP next hop from zebra, and mirror it | It is the copy that [the borders gave up](borders-name-the-egress.md). Not built. |
| Install the loopbacks by a TAP, as a border does | FRR then drops the IGP's route for them. BGP would compare the router's metrics and not the IGP's, a dead router would take the routes along, and transit would depend on it. Not built. |
| A `table-map` to a TAP's gateways, and a `tc` program that sends frames on by the IGP when the lease has run out | No extra bytes. But every box needs a new device, the program must outlive the router, and it passes the firewall and the MTU check by. Not built. |
| **A `table-map` to gateways on a VXLAN between the markers** | Chosen. |

FRR applies a `table-map` to a copy of the route on its way to zebra (`bgp_zebra_announce`), so BGP still tracks and compares next hops by the IGP. The outer packets are ordinary captured traffic, so every way of falling back on the IGP holds as it is. It took no code.

With FRR 8.4, beside OSPF and IS-IS, 64 flows took both tunnels. Freezing or killing either box's router changed no BGP route, and the IGP carried IPv4 and IPv6.

**It costs** 50 bytes, and one entry at each box for each far one. VXLAN halved a border prototype's TCP rate (2.1 to 2.6 Gbit/s against 4.9 to 5.4); it was not timed here. A box with a full table in its main one still holds a copy of that, for the longest match with the boxes' prefixes.

## An independent trial

A model-run trial followed the recipe on seven FRR routers, under traffic both ways. A cut, a stop, a start and a firewall's flush lost nothing, a crash 20 and 383 ms, and no packet came twice. TCP and traceroute worked.

| Find | Cause | Now |
| --- | --- | --- |
| Taking a box out as the guide says lost all of BGP's traffic to it, for good. | The VXLAN went to its marker, which BGP does not track. | It goes to BGP's next hop. |
| So did setting `boxes` down and up, or starting without it. | Linux drops its neighbours and IPv6 address, and FRR does not write the routes again. | The recipe keeps the address, and running its second part again restores the rest. Nothing does that by itself. |
| After one fallback over links of 1,500 bytes, senders keep to a smaller IPv6 MTU. | The VXLAN's 50 bytes | As the guide says. |
