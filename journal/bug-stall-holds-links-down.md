# A late host got its sound links held down

- **Found by** an independent model-run review of the design.
- **It showed** when a hub was stopped for 400 ms three times. From the second time on, its neighbours held their links down.
- **Cause.** Any silence of over 300 ms counted as a failure.
- **Fix.** The answer that ends a silence says how many polls arrived. A stall loses none, so only a silence that lost most of them counts. Deleting the penalty, as the review proposed, would have let a link that is cut for 500 ms at a time keep drawing traffic.
  A stall that ends the session still counts, since it loses packets.
- **The same mistake elsewhere.** A late control thread ended a session for a verdict of *dead* though the next one in its queue took that back; it now hears all first.
  Time that a hypervisor took was left out of the idle share, so a host that was 80% stolen and 5% idle passed for 25% idle. Bytes shed for a neighbour's CPU counted as the link's refusals, and so raised its price.
  Links to a neighbour that was behind were graded lossy at the onset of an overload. We think that its count of drops fades before the repairs leave, but did not trace that. No grade now begins while it is behind.
- **Tests.** `test_a_hub_that_keeps_stalling_gets_no_link_held_down`, `LateHub.*`, `IdleMeter.TakesAHostThatIsMostlyStolenForFull`, `SlowNeighbor.GetsWhatItCanReadInTimeAndNoMore`. No run was made on a stolen host.
