# relay-loses-its-status

Status: fixed
Class: C
Group: 3

- **Found by** the checks of meaning and upgrades, before any release had it: a script failed with "the relay of a pipeline has failed".
- **Cause.** Bash 5.2's `wait` now and then gives -1 for a process substitution that has ended at once. On a busy machine, 7 of 24
  scripts of 1,800 pipes each failed.
- **Fix.** `cat` is an ordinary job of the substitution, which prints its status. None of the 24 failed. That is one more `fork` for each
  pipe, and those scripts took 257 s of processor time for 191, though seven of the earlier ones had ended early.
- **Test.** `a_relay_that_ends_at_once_never_fails` has 8,000 such pipes. It meets the race only by chance.
