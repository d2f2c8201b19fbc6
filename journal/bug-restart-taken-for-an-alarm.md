# A restart was taken for a missed alarm, and the simulator denied that the link was lost

**Found by** drawn schedule 9101410, which broke the exact path with four hops. Three neighbours restarted together.

| Cause | Fix |
| --- | --- |
| Their alarm counts fell from 1 to 0, and any change of count was a missed alarm (R10). | A count of 0 is none, unless it follows 255. Requiring a rise was wrong: a fall from 5 to 1 is an alarm since the restart. |
| A killed router reports no loss, so the simulator never listed a link between two of them as troubled. | A port that starts a session while it was last seen up is listed. |
| The summary counted the finding as one of the stamped packets, though none was stamped. | It gives the hops apart. |

**Tests.** `GraphBuilder.TakesACountThatARestartClearedForNoAlarm`, `TroubledPorts.ListsAPortThatStartsAgain…`, and the schedule.
