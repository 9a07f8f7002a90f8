# slow-save-renews-replaced-root

Status: fixed

- **Found by** reading. It was never seen.
- **How it could show.** A root's questions about its fence go unanswered, while the late answer to an earlier save arrives. It counted its lease from the
  question, although a successor may have fenced it between the save and that.
- **Fix.** An answer that takes nearly all of its time keeps the root going, but renews nothing. See [pulses](../pulses.md).
- **Test.** `a_save_that_ends_while_questions_go_unanswered_renews_no_lease`.
