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

## Left

Where the spare addresses are refused and the hash reads no ports, a tunnel still fills one link. Leaving such traffic to the IGP would also take Plantain from every network that filters and does hash ports, which we take to be far more common.
