# Taking the TUN device down froze the control thread

- **Found by** an independent model-run stress test.
- **It showed** with 200,000 prefixes, 2,000 of them in `tun_prefixes`: the router was silent for 5 s, and lost transit that never used the device.
- **Cause.** A pass over all prefixes for each entry, repeated at every change of settings while the device was down. Each delivered packet also scanned the list.
- **Fix.** `PrefixCover` finds what is left in one pass, when the configuration is loaded, and answers for a packet by binary search. `extra_sources` uses it too.
- **Test.** `test_a_long_list_of_its_prefixes_is_withdrawn_without_holding_up_the_router`.
- **Cost.** A router with `tun_prefixes` keeps a second list of its prefixes.
