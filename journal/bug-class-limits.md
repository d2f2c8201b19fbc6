# A limit on a light class, or behind a deep queue, throttled the link

**Found by** two independent model-run tests of the links.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Nothing of a class that was shaped behind 1.2 s of queue arrived in time. | Only loss set a class apart, and its datagrams expired before any was lost. | So does a delay of 100 ms that other classes do not share. |
| A backup behind a shaper of 1 Mbit/s cost the default class 25 to 50%. | A class was compared only with lighter ones. | It is also compared with any that carries twice as much. A trickle of voice passes a full link too, so not with all. |

On real routers, one run each, 4.2 of the shaped class's 5 Mbit/s now arrive in time, and the default class loses nothing. In the model, 49 of 96 links with a limit on a light class lost packets of another, and none does now.

**What went wrong first.** With the first fix alone, as little as a tenth of the rate arrived. A round in which datagrams expired unanswered counted too few bytes, and lowered the rate. Such a round is now left out.
Comparing the classes' last delays also set one apart on 20 of 384 full links with a single queue, against 5 before: a sparse class's delay was old. Another class must now have overtaken it, which leaves 6.

An independent model-run test of routing then found that TCP in a shaped light class got the whole link graded lossy, and the default class lost 40 to 59% on a small way round.
The class's lost polls still counted, and so did its data between trials. Neither counts now while its pace is in use, and two runs lost nothing: `Rate.AClassThatKeepsMeetingItsLimit…`.
Only the other classes can show a link's loss meanwhile. Excusing a stale pace too hid a loss of 20% for 11 s, as the same test found: `Rate.AClassesStalePace…`. One run on a long link now takes 3.2 s, against 0.5 to 1.5 s before such a class was set apart.

**Tests.** `Rate.AClassIsFoundFullThough…`, `Rate.NoClassIsSetApart…` and `Rate.ALimitOnALighterClass…`. **Cost.** A class with its own pace lets 100 ms of queue stand in the underlay.
