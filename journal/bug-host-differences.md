# Old CPUs, mapped addresses and reverse path filters

Model-run trials of a carrier's set-up found all three.

## A CPU without PCLMULQDQ

intel-ipsec-mb refuses such a CPU, and was first called at the first session, so the router died then with "No such device". Hypervisors' default CPUs are like that.
The router now checks for AES-NI, PCLMULQDQ and SSE4.2, and otherwise uses OpenSSL, which Arm already did and which has a routine for every CPU. Refusing to start would have been simpler, and would have shut out those machines.
The cost is `libcrypto` in every process: 7.0 MB resident for `plantaind --version`, from 5.7, shared pages included. Five virtual CPUs are tested under qemu; four failed before.

## IPv4-mapped neighbours

Each place that looked at an address's version took `::ffff:a.b.c.d` for IPv6: the marks, the filter for strangers, the header's size, the guard, the look-up of routes and `config check`.
Mending each would have left the next one wrong. Such an address now becomes IPv4 where it enters, in the file and from the socket. That works because Linux lets an IPv6 socket send to an IPv4 socket address, with IPv4's options.

## The source of ICMP errors

The router asked the kernel five times a second whether it would accept its ICMP source on the device, and each refusal was logged as a martian. It now asks for the way back, which logs nothing, and applies `rp_filter`'s rules itself.
It does not see `accept_local`, so it is then more careful than it need be.

IPv6 has no `rp_filter`; hosts use a firewall rule, which dropped the errors. Always requiring a way back by the device would have been simplest, but would have changed what traceroute shows on most hosts.
So that is required only while some rule looks at routes (`fib`, or `rpfilter`). The rules are read again only when their generation changes.
