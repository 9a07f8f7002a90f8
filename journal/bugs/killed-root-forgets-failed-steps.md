# killed-root-forgets-failed-steps

Status: open
Part: 1

- **Found by:** a model.
- **How it showed:** If a served run's root is killed after a step has failed under `keep_going`, the service's own resume runs
  that step again, so a flaky test can let the run succeed.
- **Cause:** Such a failure isn't journalled, and a service resumes as a user would.
- **Fix:** None yet. Failures could be journalled, and cleared only by a resume that somebody asked for.
- **Test:** checks/open-bugs/tests/killed-root-forgets-failed-steps.
