# reparented-writer-cut-silently

Status: fixed

- **Found by** a model.
- **How it showed.** A command leaves `tee` and, below it, `sort`, which writes a kept file. If `tee` exits while the guard is
  looking at the leftovers, `sort` is missed and killed at once. The empty or cut file is saved, and the run succeeds.
- **Cause.** The guard walked down from a list of adopted processes that was stale once a parent had exited.
- **Fix.** A walk counts only if the list is the same afterwards.
- **Test.** `a_job_is_not_missed_while_it_passes_from_parent_to_child`, in `crates/commands`.
- **Cost.** None known. Time was not measured.
