# full-scratch-caught-by-try

Status: fixed

**Found by** a model, testing random runs against every promise.

**How it showed.** A command that fails because Offshoot's scratch disk is full is caught by `try`: the run succeeds with a
false result, which `resume` never mends.

**Cause.** Only Offshoot's own writes were taken for the disk's trouble.

**Fix.** After any result but status 0, 256 KiB are written in the attempt's folder, and a full or read-only disk ends the
run by name. Since programs often remove their files when they fail, the disk is also looked at four times a second. What
remained is [full-scratch-tidy-command-caught](full-scratch-tidy-command-caught.md).

**Test.** `attempts::forced_ends::a_failure_on_a_full_scratch_disk_is_never_caught`, in `crates/cli/tests/runs`.

**Cost.** A small write after each failure, and a `statvfs` for each look. A true failure on a full disk is reported only
once there is room. Speed not measured.
