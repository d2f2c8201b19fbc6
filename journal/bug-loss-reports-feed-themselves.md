# Reports of loss fed themselves

- **Found by** the first [run of 4,200 routers](runs-at-4200.md). Its machines stayed full for a minute after the last change, with control on 407 cores.
- **Cause.** One router's trace showed 300 to 450 load parts a second, from 150 routers, beside 65 changes of links. A build that logged the reason for each gave rule B7's reports for over 95%.
  Each costs all 4,200 routers about a core-second. That makes hubs late, their neighbours shed, and those report. While any faulty link loses, every link that has lost also reports its room.
  Each link's allowance bounds nothing for the network, and does not hold during a trial.
- **Options.** Sending them by beats would take 100 ms a hop, which is too slow for a trial in any network. Spacing all load parts would also delay prices, whose steps wait only 150 ms for their answer.
- **Fix.** A router leaves 10 µs between its reports of loss for each link that has one anywhere, times each router past 500. Among 4,200 that is 27 a second in all, and one faulty link with its heirs still reports within 200 ms. Smaller networks are as they were.
- **Gain,** of a first version that counted reporters, in two runs on the same 120 machines: 120 reports a second became 13, and routers' cores 447 became 343. From 4 s on, routers logged 1,700 drops by links, against 85,000.
- **Cost.** In a large network with dozens of truly overloaded links, trials get their figures a second or more late. That was not measured.
- **Left.** About 14 reports a second go on among such machines when no packet is lost, which is some 25 cores.
