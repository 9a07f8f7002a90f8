# given-back-engine-takes-results

Status: fixed

Found by a model, with random programs on scarce engines.

**How it showed.** With three places for a program three levels deep, a pool's engine and the reader of its first item took
each other's place until `--timeout`.

**Cause.** The pool's engine went on to the second item, and so was given back for the first item's reader. It was treated as
lost, with the first item's output, which was only there. So that item needed the place again.

**Fix.** An engine that has had earlier items is given back through its parent: its items are queued again, and it hands over
what it holds before it ends. The root lets no `once` command start on it meanwhile.

**Test.** `a_pools_engine_that_is_given_back_first_hands_over_what_earlier_items_made`, in `crates/sim/tests/scarcity.rs`.

**Cost.** The place comes free later, by the time of that transfer. Such an engine gives `subgraph_moved` and
`engine_finished`, not `engine_lost`. A new message between engines. Speed not measured.
