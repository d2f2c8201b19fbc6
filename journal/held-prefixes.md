# What the host does with a prefix that is not installed

The host tries the installed table and then BGP's. A prefix that is missing from the first, because it is loading or its owner is restarting, went to an upstream. Only the chosen option was built.

| Option | Verdict |
| --- | --- |
| Send every captured packet through the router | Always right, and has no state. But traffic between a border's own circuits would lose the kernel's speed and its MTU, and stop whenever the router stalls |
| Keep awaited prefixes installed at the worst metric | BGP would resolve a stopped border for another second, and delay its customers' failover by that. It does nothing for loading |
| Put a catch-all in the installed table | BGP would resolve dead borders by it |
| A table of the router's own between the two | Chosen. BGP does not see it |

It holds single prefixes while an owner is awaited, so a restart elsewhere moves no local traffic. It holds everything only at a start, or while more than one step's additions wait.

Its number lies above 1,120,000,000. Widening the reserved range of 100,000 to 299,999 could have refused a stored configuration.

A border whose own router is not running still follows BGP alone. Dropping instead would cut off prefixes that its upstream can reach.

At first everything was held for a moment for any new prefix. An independent model-run test saw a local jumbo packet fall into the device that way, and its sender cache the smaller MTU. That can still happen at a start or during a backlog.
It also measured 1.1 s of local loss when a border starts with its link down.
