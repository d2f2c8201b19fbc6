# Late hosts took a shrunken link for a lossy one

- **Found by** `test_the_sound_direction_stays_on_a_link_that_has_shrunk`, which failed now and then on crowded cores.
- **It showed** in three runs of three once the routers shared a core with six busy loops. The link was sent 21 to 52 Mbit/s, most of it repairs, where it carried 4. It was graded, so its sound direction was left too.
- **Cause.** While either end stated any lateness, every answer restarted the search for the link's rate. So there was no pace, and nothing showed that the loss was the sender's doing.
- **Fix.** Lateness explains delay, but no loss. A link that loses datagrams close together, in no silence and with no socket overflowing, has its rate sought on any host. The same runs found it shrunk after 0.7 to 0.8 s.
- **Test.** `LateHosts.FindTheRateOfALinkThatLosesForWantOfRoom`.
