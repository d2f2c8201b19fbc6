# Judging a run in which hosts starve

## The problem

One generator that fell 250 ms behind left a whole run unjudged. Among 175 virtual machines, that happened in one run of three ([runs-at-scale.md](runs-at-scale.md)),
and it was the run that had the most to say. Nor could one machine reproduce it.

## Whose packets are set apart

| Option, weighed on paper | |
| --- | --- |
| Every packet that met a starved router | Hides the fault that we are looking for: traffic that stays on one. |
| Only those with a starved end | Blames routers for an edge whose only two cores are starved. |
| **Those with a starved end, and those with no way round, counted separately** | Chosen. |

Nothing says where an untraced packet went, so the 2 s that traffic gets to leave must be the whole network's. Three rules keep that from hiding loss.
A host's spells under 5 s apart are one, so flickering earns no more grace. A host that is merely full is not starved, since its routers may be the cause.
And if a quarter of the routers were starved, nobody is, and the run is unjudged as before.

An independent model-run check dropped large datagrams to a host, with and without stalls of its generator, and each run failed as it should.
But five stalls of 0.4 s set that host apart for 16 s of 18, and only its transit traffic showed the fault. A host of stub routers would have passed, so the verdict's line now says how much was left out and lost.

## Starving routers on one machine

Signals stop the routers for a share of every 50 ms. That needs no privilege and burns no CPU, as busy loops would.
Alone it is too kind on a large machine, where they catch up on all its cores at once. So `cores` also confines them.
Unlike stolen time, a stop does not show in the kernel's figures, so the router cannot tell that it is starved.

## What the router did

One PoP of the 12-router ring shares one core from 1 to 12 s, and the rest have three. All traffic between the others has a way round. One run each, on a shared machine:

| Taken | Packets a second | Lost between the others | |
| --- | --- | --- | --- |
| 80% | 80,000 | 0 | Held, but packets waited up to 960 ms and stayed on that way |
| 95% (`starved-small.toml`) | 40,000 | 14,480 | **Recovery broken** |
| 90% | 200,000 | 204,876 | **Recovery broken**; the others were short of CPU too |

In the second, a neighbour's link went suspect and up again every 100 ms. Its queue overflowed while it was silent, and it took the link for shrunk only after 5 s.

`starved.toml` leaves three PoPs of 420 routers a fifth of a core each, at peak traffic, on 32 cores that were at most 84% busy. Recovery broke in all three runs, for 330 to 382 destinations.
Between the others 393,000 to 509,000 packets were lost, though every pair had a way round, and losses went on until the end of the 22 s. So one machine now shows what only many had.
