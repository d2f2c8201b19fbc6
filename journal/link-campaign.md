# A campaign on one link

`tests/link/campaign_test.cpp` draws a story for the two-ends model from a seed: 1 to 16 workers at each end, 1 Mbit/s to no limit each way, told or not, up to 300 ms,
queues of 10 ms to 1 s, a shaper's bucket, duplicates, a slower class, and bursty traffic in up to four classes. Up to three troubles come at once: a surge, loss, a dip, a stall,
a limit on size, a policer. When they end, the delay may step or begin to waver. From 2 s later not one packet may be lost, and at the end every worker must call the link alive and clean.

CI played 24 seeds at first. It now plays 600 and gates on how many fail, with a margin that chance exceeds once in a thousand changes; `link_suites campaign` plays any. The figures below are those of the [old rate finder](congestion.md), and [the new ones](rate-controller.md) are apart.

Of the 400, 178 fail on 0.7.0's links. Of 600, 60 failed before the fixes in the table, with 21,100 packets lost or late, and 39 after them, with 5,500. Any small change moves that count by five or so.

It found that a class which had not sent during a trial kept its old baseline, that PIE dropped behind a trial's pace when a capacity was set, that 10% random loss
could confirm a rate by one round of eight datagrams, and that deep queues were taken for longer routes. All four are mended.

It also found paces that stayed for good:

| Cause | Fix | Test |
| --- | --- | --- |
| A pause in every round trip voided every round. | Pauses void half of the time at most. Keeping what was still on its way instead lost a true rate in 34 of 40 runs. | `Rate.EndsThoughAHostStalls…` |
| A route that had grown by a few ms was cured by every trial, as fewer datagrams then fit in it. | An unchanged delay is no cure. A new class shares the others' delay, as far as its round trip shows it. | `Rate.EndsThoughTheMended…` |
| All traffic was of classes with their own finders, so the link's heard nothing. | The link's pace is then dropped. | `Rate.EndsThoughOnlyAClass…` |

A long link that has outgrown its rate now goes to eight times as much at once. Retesting a confirmed rate sooner mended a few more, but cost full links their rate.

Behind a queue, the reports for returning traffic could take nearly all of a trial's pace, so that a round took a second. The least pace now allows for half of them (`Rate.ATrialBehindAQueue…`).
With that and the fixes for [limits on a class](bug-class-limits.md), 228 of 3,000 seeds fail, with 47,000 packets, against 226 with 66,000; of the first 600, 49 against 39. So fewer packets are lost, but no fewer seeds fail.
Allowing for all of the reports left 197, but 30 of 324 overloaded links then delivered under half of their rate, against 22.
These changed 103 failures of 1,500 to between 100 and 115, and were dropped: retesting at twice the rate, larger steps in long rounds, lifting an outgrown pace outright,
counting any backlog as use of the pace, and three stricter rules against a wavering delay.

What still fails is mostly of three kinds: a learnt rate on a link of 150 ms or more each way, a surge into a queue of a second on a slow link, and a dip that is followed at once by a longer
or wavering delay, which then goes on passing for the same full link.
