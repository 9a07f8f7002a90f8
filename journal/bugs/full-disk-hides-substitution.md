# full-disk-hides-substitution

Status: fixed

- **Found by** a model, testing commands.
- **How it showed.** A `>(...)` failed because the scratch disk was full, and its cut-off file was saved with exit 0.
- **Cause.** The failure is passed on by a note on that same disk, which couldn't be made.
- **Fix.** The script makes the note at its start, empty. A wrapper that can't write to it makes it executable, which takes
  no room.
- **Test.** `attempts::forced_ends::a_substitution_that_fails_on_a_full_disk_fails_its_script`, in `crates/cli/tests/runs`.
- **Cost.** One empty file for a script that has a substitution or includes text. Speed not measured.
