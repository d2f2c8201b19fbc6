# A file that was cut off during a trial moved the control socket

- **Found by** an independent model-run test that cut the file after each of its lines.
- **It showed** as a start from the fallback, but with the default socket. The service cannot write that folder.
- **Cause.** A file that loads gave the places, since they depend on how its path is spelt.
- **Fix.** The trial records whether its socket was named. A file that has lost that line during the trial is treated as one that does not load.
- **Test.** `test_a_file_that_loses_its_socket_during_a_trial_is_undone_with_it`.
