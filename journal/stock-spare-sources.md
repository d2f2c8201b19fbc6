# Tunnels among routers that hash only addresses

## The problem

A model-run trial put two boxes round four links of 20 Mbit/s, between stock routers with Linux's default hash, which reads no ports. The IGP alone delivered all of 48 Mbit/s from 64 hosts. With the boxes it was 38%: a tunnel had 255 ports, but one pair of addresses.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Leave to the IGP whatever crosses equal next hops | The database shows neither the hash nor a LAG's members. It would end most tunnels of networks that hash ports, and miss the commonest bundle. |
| Hand the host what overflows a tunnel | It reorders flows, and the excess lands on the full member too. A box in transit cannot do it without sending packets back. |
| Several destination addresses | The destination chooses the last hop, so each link would need a wide subnet. |
| The box's other addresses as sources | There are three or four. |
| The customer's source address | Errors would go to customers, and filters keep their addresses from routers' links. |
| More addresses on `lo` | Hundreds of routes in the IGP for each box. |
| Move a strand to another address when it loses, with no probe | Behind a filter every move would lose more, and without one the first overload would still cost seconds. |
| **Unused addresses of the markers' block, once probes from them are answered** | Nothing routes them, so a reverse path check refuses them. |

The operator has already given that block to Plantain, and a receiver never looks at a datagram's source. Polls and every second repair keep the link's own address, so "too big" still reaches the sender.
The probe is an introduction's question, so it needs no new datagram and no new port. A router of 0.10.0 ignores it, and is sent to as before.

A first version asked again at every answer until it had eight. Over 600 ms that piled up unanswered questions, and it never got there (`ProbedTunnel.KeepsThemOverALongWay`).

## Result

The same trial delivers 40,000 of 40,000 packets, with 11 to 16 Mbit/s on each link. Each end of a tunnel sends four probes and four answers a second.

## Behind a filter

Where the spare addresses are refused and the hash reads no ports, a tunnel fills one link. A box cannot see the hash, or what the IGP would deliver.

| Option | Verdict |
| --- | --- |
| Leave all such tunnels' traffic to the IGP | It would take Plantain from every network that filters and does hash ports. |
| Drain a full one | Its traffic would take the next tunnel, which may be thinner still. |
| **Leave it to the IGP once it is full, and no other tunnel is** | Prices would have filled any other way too, so there is no gain to lose (rule I13). |

13 hosts then deliver all of 5 Mbit/s over four links of 4, after the first seconds. Each return costs those seconds again if the load is still there.

**Left.** A box in transit cannot hand packets to the IGP, and the database does not show a LAG. With several full tunnels, nobody knows which is better.

The test that replaced this case's expected failure was weaker than it: it tried for 40 s, so any loss before that passed, and transit had no test. It now plays one stream and allows no more than 1% after 8 s, and transit has a strict expected failure.
