# A campaign on one link

`tests/link/campaign_test.cpp` draws a story for the two-ends model from a seed: 1 to 16 workers at each end, 1 Mbit/s to no limit each way, told or not, up to 300 ms,
queues of 10 ms to 1 s, a shaper's bucket, duplicates, a slower class, and bursty traffic in up to four classes. Up to three troubles come at once: a surge, loss, a dip, a stall,
a limit on size, a policer. When they end, the delay may step or begin to waver. From 2 s later not one packet may be lost, and at the end every worker must call the link alive and clean.

CI plays 24 seeds, of which one is expected to fail. `link_tests --gtest_also_run_disabled_tests --gtest_filter='WideCampaign*'` plays 400.

Of the 400, 178 fail on 0.7.0's links, and 31 do now.

It found that a class which had not sent during a trial kept its old baseline, that PIE dropped behind a trial's pace when a capacity was set, that 10% random loss
could confirm a rate by one round of eight datagrams, and that deep queues were taken for longer routes. All four are mended.

What still fails is of three kinds: a learnt rate on a link of 150 ms or more each way, a surge into a queue of a second on a slow link, and a dip that is followed at once by a longer
or wavering delay, which then goes on passing for the same full link.
