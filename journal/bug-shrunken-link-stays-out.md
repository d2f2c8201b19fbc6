# A link that shrank three times stays out after its mend

- **Found by** an independent model-run test of the links. **Open.**
- **How it showed.** After three dips in a row, a mended link stayed out for 14 s, and a pair used only its other one.
- **Cause.** A link that shrinks again within 3 s of its return is held four times as long each time (B6). The router cannot tell a new dip from a link that passes padding but not traffic.
- **Not fixed, and no fix was tried.** A hold short enough for promise 4 would send traffic back to the second kind every few seconds, which loses packets; this loses none while the way round has room.
- **Test.** `WatchedLink.StillStaysOutAfterItsThirdDip`.

**Since 0.9.0** this is [done another way](leaving-a-link.md).
