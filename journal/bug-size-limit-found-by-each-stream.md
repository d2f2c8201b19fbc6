# Each worker and class lost a packet to find the same size limit

- **Found by** an independent model-run test of the clients' record.
- **It showed** between two routers of four workers, 80 ms apart, with few large packets: 9 of 20 were lost, from 2 to 10 s after the link began to drop large datagrams.
- **Cause.** Each stream fell back to small datagrams on its own evidence, which takes longer than a packet may wait.
- **Fix.** One stream's finding makes all of the link's streams fall back. Each ends that by its own full-size poll, so a limit on one class cannot be lifted by another. None of the 20 is now lost.
- **Test.** `SmallDatagrams.BeginForEveryClassOnceOneHasFoundTheLimit`.
- **Cost.** A stream that had no need sends small datagrams for up to 300 ms and a round trip.
- **A false finding then cost every stream.** In an independent model-run test, a light class that lost 60% cost the default class 1.7 to 1.9% at 84% load, against 0.7 to 1.1% before.
  A stream now cuts no smaller than what it has just seen accepted: `SmallDatagrams.SpareAClassWhoseLargeOnesArrive`. In the model that saves up to a tenth of the datagrams.
  The model lost under 0.3% either way, so it does not confirm that this was the cause. Ignoring the finding outright would leave a stream of middling packets to lose its rare large ones.
