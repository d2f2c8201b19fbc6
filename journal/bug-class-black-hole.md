# A link that dropped one class stayed up

- **Found by** independent model-run tests of the links and of the clients' record.
- **It showed** in a triangle whose direct link dropped DSCP 46: all voice was lost for as long as other traffic flowed, and `show neighbors` said `up`, 0.0%.
- **Cause.** Any class's answer ended the silence of all, and a datagram counted as lost only once its own class had been answered.
- **Fix.** `ClassWatch` keeps witnesses for each class. A class that the others overtake six times, 100 ms apart, is shut out: the link takes the worst grade and shows
  100% loss. Polls in that class go on, and the first answer ends it. The rule compares sending times, so an outage or a shared queue cannot set it off.
- **Tests.** `ShutOutClass.*`, and `test_traffic_leaves_a_link_that_drops_one_class`.
- **Cost.** An underlay that holds one class over 600 ms behind another gets its link costed out. What the class sent in its first 600 ms is lost.
- **Failed attempt.** One "unanswered since" time for each class, reset at each answer, took two round trips more, and missed 2 s on a 300 ms link.
