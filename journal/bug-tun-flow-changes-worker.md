# An answered flow changed worker, and was reordered

- **Found by** independent model-run tests of the edge and of the links.
- **It showed** as 205 to 485 of 160,000 packets out of order on a clean link, with several workers and a TUN device.
- **Cause.** Linux moves a flow to the queue that last wrote its reverse direction (`tun_flow_update`), and back when that is forgotten.
- **Fix.** It learns nothing from a detached queue, which can still be written. So each worker reads an attached queue and writes a detached one.
- **Test.** `test_a_flow_keeps_its_worker_when_it_is_answered`. The finders' scripts now see none out of order.
- **Cost.** One more descriptor for each worker.
- **Given up on paper.** A steering program needs `bpf()`, which the service may not call.
