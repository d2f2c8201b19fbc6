# Classes escaped three rules that other traffic keeps

**Found by** an independent model-run test of the routing core.

| It showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A standby link carried all of a class, and said `idle` | Only the default route was looked at | The link's packets count too, since any router's class may send them | `test_a_standby_link_that_carries_a_class_is_in_use` |
| After a restart behind a slow link, a class crossed a link that it avoids | Tags lie in parts for prefixes, and waited their turn among those | Parts with tags or groups are flooded ahead of all prefixes | `Restart.LearnsATagAheadOfItsRoutersPrefixes` |
| A class stayed on the drained link of a drained router | Others counted one drain for all of that router's links, and a stamped path gave it no choice | All count two drains, once every router says that it will. [Old and new counts could send packets back and forth](bug-drain-hides-drain.md) | `test_a_class_leaves_the_drained_link_of_a_drained_router` |

Each test was an expected failure.
