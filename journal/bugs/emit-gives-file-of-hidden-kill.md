# emit-gives-file-of-hidden-kill

Status: fixed

- **Found by** a model, testing the fixes of 0.2.0.
- **How it showed.** The writer of an `emit` file was killed under `xargs`, or in a script whose EXIT trap set the
  status, and the half-written file was saved.
- **Cause.** A kill was known only by a status of 129 to 254, which `xargs`, `make` and most wrappers replace.
- **Fix.** While a file is open although it has a later one, the engine holds a pidfd for its writers. If signals end
  them, it is given only if the step passes or makes a new file. Statuses 124 and 125 count as kills too. Doubting every
  file that was closed late before a failure was rejected: that was
  [emit-daemon-drops-series](emit-daemon-drops-series.md).
  [emit-killed-helper-drops-report](emit-killed-helper-drops-report.md) and
  [emit-rotation-by-kill-hangs](emit-rotation-by-kill-hangs.md) narrowed the first rule. What remains is
  [emit-gives-file-of-unseen-kill](emit-gives-file-of-unseen-kill.md).
- **Test.** `attempts::emitted::a_file_whose_writer_was_killed_is_not_given_whatever_the_status` and
  `attempts::emitted::the_statuses_by_which_xargs_and_timeout_report_a_kill_count_as_one`, in `crates/cli/tests/runs`.
- **Cost.** While such a file is open, the command's descriptors are listed after each change, for at most a tenth of
  the time, and the engine holds up to 128 more. A command that kills such writers on purpose gives each file one later.
  Speed not measured.
