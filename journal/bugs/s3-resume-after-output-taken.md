# s3-resume-after-output-taken

Status: fixed

Found by a model, testing connectors.

**How it showed.** With s3:// state, a run whose root died can never be resumed once a reader has taken its last
acknowledged object away.

**Cause.** With `s3://` state, the entry that said "published" died with the root unless something else synced it.

**Fix.** As in [taken-output-blocks-resume](taken-output-blocks-resume.md): it is synced before the object is reported.

**Test.** `an_acknowledged_object_that_was_taken_away_is_not_made_again`, in
`crates/cli/tests/runs/saving/reopening.rs`.

**Cost.** One more put for each commit of a run with `s3://` state. Speed not measured.
