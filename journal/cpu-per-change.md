# Measuring the CPU that a change costs

With data on every link, beats take about 3 cores of the network's control threads, and 5 changes a second under 1 more. The
figure is the difference, so an error of 5% in the quiet rate moves it by 30 ms.

The first version took the quiet rate from the run's last moments, unseen, and was wrong three ways:

- With under a second of them it used the idle rate, at which links beat four times more slowly. The peers' isolated scenarios read 6.7 s a change.
- A storm of false alarms in that time was subtracted as if it were beats, so the worst runs on many machines read lowest.
- What a killed router had used since the first reading was lost, while its beats were still subtracted.

We considered having the router charge each turn either to beats or to changes. That needs no quiet time, but adds a system call to
every turn, misses what a change does to caches, and could not be compared with FRR and BIRD, which we can only measure from outside.

So it is still a difference. Every lull is read in slices, and a slice is quiet only if no router stored an advertisement or
searched in it. A router is read just before it is killed. The spread of the slices gives a doubt: 2 to 9 ms on 80 to 110 in five runs of
420 routers. With no quiet slices, or a doubt as large as the figure, the report gives null and the reason.
