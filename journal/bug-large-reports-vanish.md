# A link of small datagrams dropped its own reports

- **Found by** an independent model-run test of the links. 0.9.0 has it too.
- **It showed** on a link of 80 ms that began to pass only 600 bytes both ways: its session ended every 1.7 s, and 47 to 79% of the packets were lost.
- **Cause.** Large datagrams vanished between small ones. A report of so many gaps has 880 bytes and vanished too, so the sender never learnt that size was to blame.
- **Fix.** After three reports whose gaps took over 256 bytes, they take no more than that until data comes. A sender that hears nothing sends only polls. The finder's run now loses nothing from 2 s on.
- **Test.** `Repair.GoesOnWhereLargeReportsAreDroppedToo`.
- **Wrong first try.** Making every second report small hid too much from the rate controller behind a flooded policer, and five tests of it failed.
