# restored-cancel-claims-take-over

Status: open
Part: 3
Summary: A restored database has a run as running that has since ended and been resumed. A cancel stops it, but is refused with "another service took it over", and the run is shown as `failed`.

- **Found by** a model, testing the fix of `cancel-misses-forgotten-resume`.
- **How it showed.** A restored database has a run as running that has since ended and been resumed. A cancel stops it, but is
  refused with "another service took it over", and the run is shown as `failed`.
- **Promise.** REPL-7.
- **Likely cause.** `inherit` (crates/service/src/queue/supervisor/inheritance.rs) catches up with a later term only in a
  take-over. If the replica lives on, the row keeps its old term, and `has_left` takes that term's heir for a stranger.
- **Test.** `checks/open-bugs/tests/restored-cancel-claims-take-over`, which is expected to fail.
