# A stall kept a remade device's prefixes withdrawn ten times as long

- **Found by** an independent model-run test of the edge.
- **It showed** as 13 s without delivery, after a pause of 1.5 s that fell in a look at a TUN device that had been made again.
- **Cause.** The router rests ten times as long as a look took, by the clock. The checks of the kernel's table did the same, by 20 and 50.
- **Fix.** All go by the thread's CPU time. In the same case delivery returns after 0.5 s.
- **Test.** `test_a_pause_during_a_look_at_a_remade_device_is_not_multiplied`. The table's checks have none.
