# A tunnel filled one of several equal links

- **Found by** an independent model-run test among stock routers.
- **It showed** with 20 Mbit/s over four links of 10: the IGP lost none, and the upgraded network 54%.
- **Cause.** A tunnel was one UDP flow for each worker.
- **Fix.** Rule I8: flows leave from up to 255 source ports. The same run loses none. Changing the port for each burst would need nothing of the link, but would reorder flows. Using the 16 lanes would overfill one of four links about one time in nine. Every tunnel has strands, since the database does not show a bundle's members.
- **Test.** `test_flows_in_a_tunnel_share_equal_links`. By hand, members with standing queues of 1 to 30 packets lost and reordered none of 24,030, with 527 repairs. A silent cut of a member lost none for two of the four. The other two took the tunnel down, and then lost the IGP's share.
- **Cost.** Packets of different flows no longer share a datagram. Three alternating runs on four shared cores, 0.9.0 first, and the new build with invariants on: eight TCP streams carried 4.9, 5.1 and 4.4 Gbit/s against 4.4, 4.7 and 3.7. 200,000 small packets in 200 flows took 3.0, 3.0 and 2.6 s of CPU against 3.8, 3.8 and 3.9, and 134 to 149 bytes each on the wire against 156 to 173. The highest rate of small packets was not measured, and will have fallen by more.
