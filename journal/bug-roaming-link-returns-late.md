# A roaming link returned late after its fixed end restarted

- **Found by** an independent model-run test of encryption, link keys and roaming.
- **It showed** as loss for 2.39 to 2.47 s on a line of 150 ms. Another such test saw about 60 packets leave by a default route, since the neighbour never learnt of a restart.
- **Cause.** The fixed end had nowhere to send an offer, so the roaming end waited for silence.
- **Fix.** The lost session's locators say where. Their counter tells the channel, even when they are encrypted. They also give the first guess at the beat and data ports, if the hello then comes from the same IP address. Loss now ends at 0.87 to 0.95 s.
- **Tests.** `Roaming.TheLongestLinkIsBackWithinTwoSecondsOfARestart`.
- **Cost.** A stranger can draw up to 20 offers a second from a roaming port that has no session, and they show the router's id.
