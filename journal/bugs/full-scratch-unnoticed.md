# full-scratch-unnoticed

Status: fixed

- **Found by** a model, as what remained after the fix of
  [full-scratch-tidy-command-caught](full-scratch-tidy-command-caught.md).
- **How it showed.** `try` caught a command that filled the scratch disk, removed its files and logged nothing.
- **Cause.** The disk was full only between two looks.
- **Fix.** Below 1 GiB of room it is measured more often, up to 200 times a second. A failure is the disk's if room was made
  when less was left than twice the largest fall between two measurements, so a slow engine allows for more.
  [half-empty-scratch-blamed](half-empty-scratch-blamed.md) narrowed that rule. What remains is
  [full-scratch-leaves-no-trace](full-scratch-leaves-no-trace.md).
- **Test.** `attempts::forced_ends::a_scratch_disk_that_was_filling_up_is_blamed_though_the_command_says_nothing`, in
  `crates/cli/tests/runs`.
- **Cost.** One more `statvfs` before each command. A command that fails for its own reasons, having nearly filled the disk
  and tidied up, ends the run as `over_limit`. Speed not measured.
