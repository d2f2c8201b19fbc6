# A port with `interface = "eth0:1"` stayed down

- **Found by** an independent model-run test of the last fixes.
- **Cause.** `if_nametoindex()` cuts a label off. The socket option that [replaced it](bug-control-thread-waits.md) does not.
- **Fix.** The router cuts it off.
- **Test.** `test_a_ports_interface_may_be_named_with_a_label`, which failed before.
