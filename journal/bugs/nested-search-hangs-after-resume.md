# nested-search-hangs-after-resume

Status: fixed

- **Found by** a model, cancelling and resuming generated programs.
- **How it showed.** The item of a `stop_early` search has given its result to `first()`, and a second search inside it is still
  at work. The run is cancelled. That search fails in its `try`, and every `resume` then stands still for ever.
- **Promise.** RES-1, LANG-6.
- **Cause.** The inner search asked whether its item was needed. The outer one passed that on only if all of the item's
  output had been joined, and it joins nothing before it knows that the item is needed.
- **Fix.** A search always passes the question on to its readers.
- **Test.** `a_search_inside_an_item_that_has_given_its_result_is_needed_after_the_root_dies`
  (crates/sim/tests/stories/hidden_readers.rs).
