# Tests of links and routing that failed by chance

One failing test refuses a whole run of CI. So the tests of links, routing and services were repeated on five cores, two to four times as densely as in CI, while other work kept the host's load at 30 to 70. Every port's counters were sampled each 100 ms. Three of the six causes were faults of the router.

| Test | Failed before | Cause | After |
| --- | --- | --- | --- |
| `test_tcp_stays_on_the_way_round_that_it_fills` | 10 of 24 | The router | 0 of 30 |
| `…polices_the_lower_effort_class…` | 14 of 48 | The router | 0 of 48 |
| `test_a_full_link_stays_up…[20-3-False]`, beside 15 busy loops | 44 of 140 | The router | 1 of 100, by a race in the test, since mended |
| `test_the_private_line_spreads_over_two_paths` | 1 of 16 | A bound that no rule gives | 0 of 20 |
| `test_tcp_teaches_a_link_its_rate…[a policer]` | 2 of 30 | Too short a sample | The share held in 48 of 48 |
| `test_the_fastest_path_follows_the_delay…[True]` | Once | 0.10.0 counts pairs' notes | 0 of 6 |
| `test_tcp_keeps_a_share_beside_a_flood`, both kinds | 0 of 30, in at most 12 of their 60 s | Not reproduced | Unchanged |

Each figure is of that change alone, or on top of those above it.

## TCP was sent back to a link of 0.8 Mbit/s

The degraded link was avoided, TCP filled the alternate path of 30 Mbit/s, and the trial was undone at that path's first drop, every two seconds.
Rule B7 keeps such a trial if the traffic has filled far more room than it seemed to need. But the heir measured that room from its load 0.4 s before its first drop, and TCP fills a queue for 0.6 s before it loses anything. So the room was nil.

| The heir's earlier load is | Verdict |
| --- | --- |
| The least of the last 2.5 s | Any lull of other traffic would keep a bad trial. On paper. |
| That before its queue formed | It misses a queue in the underlay. On paper. |
| That before the first link to leave within 3 s | A small link would take credit for a large one's traffic. On paper. |
| **That before the last link to leave within 3 s** | Of 100 stories with TCP and 200 wide ones, 299 were the same and one ended its loss. |

`LinkOnTrial.IsNotUndoneForTrafficThatFillsItsHeirForAWhileBeforeItLoses` fails without it. Its older neighbour lowered its traffic just as the link shrank, which alone kept the trial; it now waits first.

## A limited class was probed in the default class

The probe took its class from whichever class had a pace 0.9 s after the link was left. A pace can be lifted before that, and in every failed run it had been. The probe then passed, and traffic came back to the policer up to three times.
The link now remembers the last class that waited for a pace of its own. `RateProbe.MeetsTheLimitOfAClassWhosePaceHasBeenLifted` failed first.

## An idle worker ended the search for a link's rate

A link of 20 Mbit/s was sent up to 570 for two seconds, nearly all repairs, and lost voice. On a late host every answer restarts the search, [unless the link loses](bug-late-hosts-learn-no-rate.md). Each worker knew only its own losses, but all share the search, so the idle one's polls restarted it every 100 ms.
Now they share that fact too. The worst run had 6,200 repairs, against 106,000. `LateHosts.FindItThoughAnIdleWorkerLosesNothing` failed first.

Two guesses were wrong: that a starved worker's pauses voided every round, and that the neighbour had said that it was overloaded. Stalls of up to 60 ms did not reproduce it in 160 runs, though two of those failed otherwise. The one that was traced was K41.

The test also took a link for idle while a starved worker still held 2 MB. It now waits for an empty queue.

## The private line

It asked that each of two full links carry a quarter of the bytes of 32 streams, which shared one total. A few streams sent most of it.
With 256 equal transfers it still failed once in 25, at 22%. On full links prices move the shares, and rule B4 then promises no quarter. In one run a price stayed at 2.2 for 7 s on a link that was 19 to 71% full, probably because falls that had to be undone delay the next (K75).

The test now has two parts. With room, each link must carry a third of 256 equal flows, which chance breaks once in ten million runs; the least of 40 was 41%. Then comes the old overload, in which every byte must arrive and each link must carry the old floor of 5 MB.
So it is stricter with room, and **looser under overload**: a tenth in place of a quarter. The least of 110 such transfers was 22%. An independent model-run check, by reading, approved it, and noted that no rule promises that tenth either.

## The policer

The test asked that under a quarter of 8 MB sent be repairs. A policer's bucket lets one search for a higher rate reach 150 Mbit/s, which costs up to 1,800 repairs, and those themselves filled the sample.
The same share is now taken over 20 MB that arrive, and was 1 to 17% in 48 runs. It is as strict about lasting excess, and **looser about one costly search**. An independent model-run check, by reading, approved it.

That the link is never avoided is still judged after 8 MB. Judged after 20, it failed once in those 48 runs, when the link was taken for degraded for a second (K42).

## Pairs' notes

A 0.10.0 router in transit counts them as packets, so a test that reads its ports could find one too many. Such tests now keep the busiest ports, up to the packets sent. That can hide a stray packet only if a note took the right port at the same moment. An independent model-run check, by reading, approved it.

## Tests changed since 0.10.0

Every test of links, load and routing that 0.10.0 had was compared with today's by name and body: 46 differ, and 41 are gone under that name. Helpers outside the tests' bodies were compared only for their constants.

| Tests | Finding |
| --- | --- |
| Those that differ | Renames, other paths, 0.10.0 in place of 0.8.0, or stricter. The exceptions are the policer's above, and `StillSettlesLateAmongSeveralShrunkenLinks`, which now searches 1,000 seeds for its known fault, not 200. |
| Six of routes and loss | Each has a stricter successor; five were expected failures. `NeverCostsOutAShrunkenLinkThatAPairNeeds` plays 100 seeds, where its forerunner searched up to 563. |
| Seven renamed | The same subject under the new names |
| 28 of deleted mechanisms and of releases before 0.10.0 | Nothing to restore them against |
| `TwoPercentLossIsCostedOutUntilItEnds`, among the control plane's | **Not as strict.** A loss of 2% is still shown within 2 s, but by design no longer moves a route, so the old test cannot pass. |
