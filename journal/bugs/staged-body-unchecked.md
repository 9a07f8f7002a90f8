# staged-body-unchecked

Status: fixed

Found by a model, testing state.

**How it showed.** If a root dies while it names the files of a write_files, `resume` doesn't check the staged ones: an
edited one is published, and for a removed one the old file passes as the new. It exits 0.

**Cause.** Recovery took "no body, and something at the path" for published, and renamed bodies unread.

**Fix.** One function says whether a record is named, from the mark of
[taken-output-blocks-resume](taken-output-blocks-resume.md), the label and the content. Every body that isn't is read
back before any is shown.

**Test.** `a_staged_file_that_was_removed_or_edited_fails_the_run`, in `crates/cli/tests/runs/saving/naming.rs`.

**Cost.** `resume` reads what the unfinished commit has left. Speed not measured.
