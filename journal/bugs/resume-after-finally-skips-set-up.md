# resume-after-finally-skips-set-up

Status: open
Class: B
Group: 1
Summary: If `finally` has undone a step that is settled, such as the making of a cluster, no `resume` can succeed.

- **Found by:** a model, as a tester. Two models worked on the fix.
- **How it showed:** A test fails, `finally` deletes its cluster, and `resume` skips the finished step that
  creates it, so it can never succeed.
- **Cause:** Nothing ties what `finally` undoes to what `main` has finished.
- **Tried:** The advice no longer goes in circles: it gives a new run for the case that `finally` has undone something, and
  `resume` for the other. The run itself still can't be finished. Forgetting, when `finally` starts, each command that is only
  waited for was weighed. But a `finally` that only sends a report has the very same graph, and there a second `cloud create`
  fails because the cluster exists, so a `resume` that works today would fail for good. Only the program could say
  which steps are undone, which is a new feature.
- **Test:** For the advice, `a_run_whose_set_up_finally_may_have_undone_is_told_how_to_start_again`
  (crates/cli/tests/runs/faults/again.rs).
- **A fix to try.** Journal that a `finally` with commands has started, and have `resume` and `--reuse` ask for `--again` before they skip a finished step. Not built.
- **Test.** `checks/open-bugs/tests/resume-after-finally-skips-set-up`, which is expected to fail.
