# A correct roll, or a move, ended the session

- **Found by** an independent model-run test of encryption, link keys and roaming.
- **It showed** at 9 of 9 rolls whose last steps met a renewal, and at 11 of 30 moves from a way of 10 ms to one of 290.
- **Cause.** The responder threw away a generation that the initiator already sealed with. After a move, silence was still counted from what had gone to the old address.
- **Fix.** The generation is kept, under the deadline for keys whose source has gone. A move postpones the verdict that the link is dead.
- **Tests.** `Encryption.ARollThatMeetsARenewalLosesNothing` and `Roaming.KeepsItsSessionThroughAMoveToALongerWay`.
- **Cost.** A link that fails just as it moves is withdrawn up to 0.8 s later. It is costed out as soon as before.
