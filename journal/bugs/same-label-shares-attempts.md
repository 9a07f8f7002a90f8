# same-label-shares-attempts

Status: fixed

Found by a model, testing data path.

**How it showed.** Items that share a label share one count of lost engines, so the loss of one engine fails the run as
"lost 5 engines".

**Cause.** Losses were counted by name.

**Fix.** They are counted by path. The `attempt` of events is still by name.

**Test.** `items_with_one_label_have_attempts_of_their_own`, in `crates/sim/tests/stories/places.rs`.

**Cost.** None known; speed not measured.
