# mask-holds-whole-line

Status: fixed

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** A `live` command prints the whole line `ready to test` on `stderr`, and the run's password starts with
  `test`. Its reader doesn't get the line until it prints more, so a command that waits for that reader's work stalls.
- **Cause.** The wait for the rest of a wrapped secret had no end.
- **Fix.** After half a second of silence, whole lines are given out. If the secret does go on, its rest is hidden. Holding
  nothing would have shown up to 7 bytes of every wrapped secret.
- **Test.** `checks/cases/mask-holds-whole-line`, and `a_pause_frees_whole_lines_and_the_end_frees_all`.
- **Cost.** Up to 7 bytes show if a tool pauses that long at a line end inside a secret.
