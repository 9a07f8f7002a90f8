# once-fails-without-acting

Status: fixed
Class: B
Group: 11

- **Found by** a model.
- **How it showed.** An engine is lost while the root is still saving its claim to a `once` command. The command was never
  allowed to start, yet the run fails and needs `--again`.
- **Likely cause.** crates/core/src/coordinator/once.rs:92 counts a claim from when it is asked for.
- **Elsewhere.** a loss just after the answer was sent. No fix is possible there, since the root can't know.
- **Fix.** A claim is given back if its engine is lost before the answer is sent, or says that the attempt ended before it was let start. The journal has a new kind of entry for that. See [frozen-once](../frozen-once.md).
- **Test.** `a_claim_whose_answer_was_never_sent_is_given_back` and `a_claim_that_its_engine_has_not_used_is_given_back` (crates/sim/tests/stories/frozen_once.rs).
