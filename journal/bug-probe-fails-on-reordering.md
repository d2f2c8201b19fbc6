# A mended link that reorders stayed out

**Found by** an independent model-run audit of the links. With 10 ms of jitter, a link was still `shrunk` 30 s after its mend.

**Cause.** A probe took each overtaken poll for a certain loss.

**Fix** (rule B6). When missing polls turn up, later trains allow for that much reordering, up to 30 ms. Waiting for each train's end was not built: a train must stop at its first loss to spare a shared uplink.

**Test.** `RateProbe.TellsRoomFromNoneOnALinkThatReorders`.

**Cost.** On such a link, a probe can pass at a fifth under its rate.
