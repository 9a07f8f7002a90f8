# search-in-try-aborts

Status: fixed

- **Found by** a model, testing the language.
- **How it showed.** An `each` with `stop_early` whose body can't fail aborted the root if it stood in a `let` or a hand-off
  inside a `try` or another search.
- **Cause.** The graph around it wasn't taken to report failures, so the search's stream of them was dropped, and the engine
  read its data as failures.
- **Fix.** A graph that holds a search always reports. A stored run keeps its plan.
- **Test.** `meanings::checks::a_search_that_cannot_fail_may_be_bound_inside_a_try_or_another_search`, in
  `crates/cli/tests/runs`.
- **Cost.** One more connection. Speed not measured.
