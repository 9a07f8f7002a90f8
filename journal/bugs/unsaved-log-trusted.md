# unsaved-log-trusted

Status: fixed

Found by a model, testing others' leads.

**How it showed.** After a sync of the journal or the saved `stdin` has failed, `resume` takes what the page cache shows
for saved, and acknowledges more. After a restart of the machine, that log is damaged and no `resume` can finish.

**Cause.** A log was opened as the cache showed it, and its next sync marked all of it as durable.

**Fix.** What lies beyond the last length that a frame calls durable is saved again, as in
[failed-sync-trusted-on-resume](failed-sync-trusted-on-resume.md), before the journal or `stdin` is read.

**Test.** `what_a_disk_failed_to_take_of_the_journal_is_not_built_upon`, in `crates/cli/tests/runs/saving/disks.rs`.

**Cost.** One more pass over the journal at `resume`. Speed not measured.
