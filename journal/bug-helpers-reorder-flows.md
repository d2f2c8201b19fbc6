# Workers that helped each other reordered a flow

- **Found by** an independent model-run test of the customers' side.
- **It showed** at an egress with four workers and a circuit with four shaped transmit queues: about 3% of one flow of 90,000 packets a second came out of order.
- **Cause.** Idle workers wrote a busy one's deliveries, each by its own queue of the TUN device. The writes were in order, but Linux picks the circuit's queue by the queue that a packet came in by, or with XPS by the CPU.
- **Fix.** The pool of writers is gone, and with it the only place where a worker waited for another's system call. In one run 4 of 539,712 packets were late. Those were not traced; a guess is that the shaper hands packets to the veth on two CPUs.
- **Not chosen.** Writing each flow by one descriptor would pass the test, but not on a card with XPS, which most drivers turn on.
- **Test.** `test_a_busy_flow_keeps_to_one_transmit_queue`: 0.9.0 uses four.
- **Cost.** One lane's deliveries use one core again, however many workers the egress has. These are four alternating runs of `bench/edge/run.py` on an AMD EPYC.
  The later build also had this release's other fixes of the edge, the links and routing, so only the last row can be laid to this one.

  | Median and range | 0.9.0 | Without the pool |
  | --- | --- | --- |
  | `tcp1`, Gbit/s | 6.9 (5.6-8.2) | 6.8 (5.8-7.5) |
  | `tcp16` | 7.5 (6.0-7.8) | 6.5 (5.9-7.3) |
  | `small`, thousands a second | 510 (379-568) | 475 (432-501) |
  | `four-workers-imix` | 434 (398-504) | 188 (178-198) |
