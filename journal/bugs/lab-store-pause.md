# lab-store-pause

Status: open
Class: B
Group: 10
Summary: A store that is silent for between three quarters of a lease and a whole one may stop a root, which `checks/history lab` doesn't allow.

- **Found by** a model, with `checks/history lab --seed 418300000` (journal/promise-check.md).
- **Traced** with `--victims store --outages paused --strikes`. In 92 runs, all four with broken claims had a plain root that ended for a
  pause of its store. The claims were `survives`, `status_is_exact`, `no_false_death` and `finally_runs`. Such a root
  [now carries on](../store-outages.md). `machines_end_clean` didn't break again.
- **The checker was wrong** in `no_false_death`: a root that has no answer for a lease must stop its engines.
- **What is left.** A root asks every quarter of a lease, and gives the store the rest to answer. So a pause of 1.88 s stopped one with a
  lease of 2 s. That keeps to the manual, but the checker wants a whole lease. It restarts commands, and ends a run that calls `stdin()`.
- **Test.** None yet.
