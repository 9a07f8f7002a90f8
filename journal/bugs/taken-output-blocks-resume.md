# taken-output-blocks-resume

Status: fixed

Found by a model, testing state.

**How it showed.** If another program takes away or edits files that have appeared, and the root is killed while it
names the rest (or power is lost soon after), no `resume` ever gets on.

**Cause.** A file that was neither staged nor in place counted as lost, and the journal's word that it was published
wasn't synced before it was reported.

**Fix.** The journal is synced after publishing, before any result or event. Before each rename a sink moves a mark in
its staging area, so a later root knows which missing files were named. The mark isn't synced: after a power loss in the
middle of the naming, a file that was also taken away is a refusal. So is a hard link with no body whose first name was
taken before the link was made.

**Test.** `files_that_have_appeared_may_be_taken_away_or_edited`,
`a_file_that_was_taken_away_before_the_journal_had_its_name_counts` and
`an_output_is_in_the_synced_journal_before_it_is_reported`, in `crates/cli/tests/runs/saving/naming.rs`.

**Cost.** A second sync of the journal for each commit of a file or an object, a small write for each file of a tree,
and a small file for each `write`. Speed not measured.
