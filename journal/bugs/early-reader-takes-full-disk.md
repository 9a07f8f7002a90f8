# early-reader-takes-full-disk

Status: fixed

- **Found by** a model.
- **How it showed.** A stage of a `check: false` command fails because the scratch disk is full, and the next stage prints a false
  count. A reader that wants only the first line takes that, and the run saves it and succeeds.
- **Cause.** The disk was blamed only once there was a status, which a stopped command never has.
- **Fix.** While the reserve is lacking, such output waits up to 2 s for the status, unless its pipe is filling. What is left is
  [slow-command-hides-full-disk](slow-command-hides-full-disk.md).
- **Test.** `checks/cases/early-reader-takes-full-disk`.
- **Cost.** Up to 2 s of delay for each piece, on a disk with under 1 GiB free.
