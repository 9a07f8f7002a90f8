# full-scratch-tidy-command-caught

Status: fixed

**Found by** a model, testing the fixes to commands.

**How it showed.** `sort` met a full scratch disk, removed its files and failed, and a `try` caught that.

**Cause.** The disk was full only between two looks.

**Fix.** A failure is also the disk's if the command logged `No space left on device` and the disk was seen with under 1 GiB
free. What remained is [full-scratch-unnoticed](full-scratch-unnoticed.md).

**Test.** `attempts::forced_ends::a_full_scratch_disk_is_blamed_though_the_command_has_tidied_up`, in
`crates/cli/tests/runs`.

**Cost.** On such a disk, a failure that logs those words for another disk ends the run too. Logs are searched for them.
Speed not measured.
