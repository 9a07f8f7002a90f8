# large-refused-write-caught

Status: contract

- **Found by** a model.
- **How it showed.** A command reserves more room than the scratch disk has, in one request. `try` takes that for its own
  failure, and the wrong verdict is saved with exit 0.
- **Cause.** Only the disk's reserve was looked at.
- **Fix.** A failure is also the disk's if the last 1 KiB of the log says `No space left on device`. What is left is
  [silent-refused-write-caught](silent-refused-write-caught.md).
- **Test.** `a_failure_whose_log_ends_with_a_refused_write_is_the_disks`, in `crates/commands`.
- **Cost.** A failure whose log ends with those words about another disk can't be caught or retried either.

[The rule for how a command ends](../rule-command-ends.md) has since removed that fix and its test. So this shows again, as a form of that limit.
