# Heavy random loss was taken for a flood

**Found by** the simulator's drawn schedules. An only way that began to lose 40%, and was 21 ms longer, lost up to a third of its packets. 0.7.0 lost at most one.

**Cause.** A trial against a loss of over half outlasts pauses. Among twenty datagrams, 40% often looks like that. The trial then took the longer route for a queue, and slowed down to what arrived, round after round.

**Fix.** The loss must exceed half by three deviations. None of 30 draws then broke recovery, against 16. **Test.** `Rate.HeavyRandomLoss…`.

**Failed attempts.** Not slowing further while the loss lasts left 8 of the 30. Tolerating the loss of a trial that a pause ends left 12.

**Cost.** In the model, 24 of 324 overloaded links deliver under half of their rate, against 22.
