# Repairs overflowed a short queue in every round trip

- **Found by** the link campaign, and traced after an independent model-run test of the known faults on real routers.
- **It showed** on a link of 200 ms with a queue of 6 ms that was mended after a dip: a few packets were lost or late for over 2 s, in 22 of 30 runs of the model.
- **Cause.** When the pace ended, its backlog of 300 kB left at once and overflowed the queue. Its repairs left at once too, a round trip later, and so on. Each time about a dozen got through, and new packets that met the crowd joined it.
- **Fix.** What is lost again from a run of 16 repairs or more is spread over a round trip. 2 of 20 runs still lose.
- **Not chosen,** on paper: spreading first repairs too. On a long link that would make packets late which now arrive in time.
- **Test.** `Rate.TheBacklogOfAMendedLinkDoesNotOverflowAShortQueueAgainAndAgain`.
