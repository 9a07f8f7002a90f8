# restored-cancel-claims-take-over

Status: fixed
Part: 3
Summary: A restored database has a run as running that has since ended and been resumed. A cancel stops it, but is refused with "another service took it over", and the run is shown as `failed`.

- **Found by** a model, testing the fix of `cancel-misses-forgotten-resume`.
- **How it showed.** A restored database has a run as running that has since ended and been resumed. A cancel stops it, but is
  refused with "another service took it over", and the run is shown as `failed`.
- **Promise.** REPL-7.
- **It also showed** in `checks/replicas`, with no cancel after the restore: the run was failed with those words, in place of its
  own failure or of another root.
- **Cause.** The first root after a resume ends the run's last term with the same note as a resume by hand. The restored row is
  still in that term, and its replica took the note for a stranger's.
- **Fix.** The note names the next term, and that name starts with the run's id. Replicas now follow such an heir like any other.
  What is stored is unchanged.
- **Tests.** The three `a_running_row_from_before_a_resume_…` in `crates/cli/tests/service/forgotten.rs`.
