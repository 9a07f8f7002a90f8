# kept-objects-fetched-again

Status: open
Class: D
Group: 15
Summary: With stalled threads, a second run fetched all of a bucket's unchanged objects again, in 1 of 7 turns. Its output was right.

- **Found by** a fixer, who looped tests with stalled threads.
- **How it showed.** With stalled threads, a second run fetched all of a bucket's unchanged objects again, in 1 of 7 turns. Its output was right.
- **Promise.** Hosts keep a bucket's objects, and a later run fetches only new versions.
- **Likely cause.** Unknown; it may be the test's. 0.3.0 wasn't tried.
- **Test.** No sure one. `a_later_run_fetches_only_new_versions_and_what_was_damaged` in crates/cli/tests/runs/transfers/kept_objects.rs showed it once.
