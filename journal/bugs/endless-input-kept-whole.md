# endless-input-kept-whole

Status: open
Class: B
Group: 23
Summary: One call of `stdin()` takes the heading, and another passes the rows on. Once the first has finished nothing is dropped, so a long input ends the run as `over_limit`.

- **Found by** a model.
- **How it showed.** One call of `stdin()` takes the heading, and another passes the rows on. Once the first has finished
  nothing is dropped, so a long input ends the run as `over_limit`.
- **Likely cause.** crates/core/src/execution/trimming.rs:95 counts only the calls that are running.
- **Elsewhere.** (from the journal) a value from an unchecked command, and a recut `each` with `check: false`, `stop_early`
  or links.
- **Tried.** Nothing yet.
- **A fix to try.** count a call whose readers have finished and are acknowledged as needing nothing.
- **Test.** `checks/open-bugs/tests/endless-input-kept-whole`, which is expected to fail.
