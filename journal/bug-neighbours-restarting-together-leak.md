# Neighbours that restarted together sent packets to a shorter prefix

**Found by** an independent model-run test of the core. 0.9.0 does the same.

**How it showed.** Two neighbours were killed and started together, as after a power cut. The first sent the backbone's packets to a covering prefix's owner for 0.06 s if the second's other link took 20 ms, and for 0.2 s at 60 ms.

**Cause.** A starting router waits for its own neighbours, and for those that they list. A neighbour that is starting too lists nobody yet.

**Fix.** The last advertisement of the router beyond still lists its link. A starting router expects it on that evidence until 1.5 s after its own start, if the neighbour between says that it is returning. After that [the neighbour's word](bug-restart-before-a-long-link-leaks.md) takes over.

**Left.** Two neighbours that both lost their state folders do not know that they are returning until an older neighbour tells them.

**Test.** `RestartOnTheWay.NorDoesThatOfSeveralNeighboursAtOnce`, where all nine cases leaked before. The finder's script leaked nothing in three restarts.
