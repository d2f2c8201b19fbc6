# A packet that waited at its ingress was passed by its own flow

- **Found by** the wire check in the full CI, once.
- **It showed** as a packet that left its ingress after 177 ms, behind a later one of its flow on the same path.
- **Cause,** from the logs. It waited for a link in doubt. A new table moved its flow to the pair's other path, but it kept its own, which was still in use. When that link failed it followed the later packet.
- **Fix.** A packet that would wait on is stamped anew, and goes if a new one would. One that can go still keeps its path, or the pair would not spread through a stall.
- **Tests.** `WaitingPacket.*`.
- **Cost.** A flow hash for each waiting packet at each review.
