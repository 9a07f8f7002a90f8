# log-gap-cuts-secret

Status: fixed

- **Found by** a model, on real processes.
- **How it showed.** The log of a failed command's long `stdout` had 18 of a secret's 20 bytes, just before the part that is
  left out. After that part, it could have the later lines of a secret's base64.
- **Cause.** The start was cut at a byte count. The engine holds back a part of the command's own secrets, but the root,
  which hides the run's others, saw only a part. After the gap the mask began anew.
- **Fix.** The start ends with a whole line. The mask first reads what came before the end, twice as much as the longest
  secret.
- **Test.** `contract::secrets::the_gap_in_a_logged_stdout_leaves_no_part_of_a_secret`, in `crates/cli/tests/runs`.
