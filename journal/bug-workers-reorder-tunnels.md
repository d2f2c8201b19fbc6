# Several workers reordered a GRE tunnel

- **Found by** an independent model-run test of the customers' side.
- **It showed** with four workers at the ingress: 40 to 64% of a keyed tunnel's packets came out of order. Now 0 of 40,000 do. IP in IP had the same fault.
- **Cause.** Linux picks a TUN device's queue by a hash that looks inside those tunnels, while the router takes each for one flow.
- **Fix.** The device gets a steering program that hashes the outer addresses and ports. With it Linux no longer moves a flow to the queue that answers it, so workers no longer write by detached queues.
- **Without `CAP_BPF`** most hosts refuse the program. One worker then reads the device, since the order of packets in different queues cannot be recovered. The systemd unit grants the capability.
- **Not built.** A `tc` filter that picks the queue needs only `CAP_NET_ADMIN`, but also more kernel modules, and it would share the device's filters with the operator.
- **Test.** `test_packets_arrive_as_through_linux_routers`, with several workers, with and without the capability.
- **Cost.** The service has a second capability. A router without it admits its device's packets on one core.
