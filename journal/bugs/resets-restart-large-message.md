# resets-restart-large-message

Status: fixed

Found by a model, testing leads.

**How it showed.** On a slow link that was reset every 5 s, a message of 1 MiB never arrived.

**Cause.** Only whole messages were acknowledged.

**Fix.** Messages for another machine go in fragments of 64 KiB, which are numbered and acknowledged one by one.

**Test.** `a_message_arrives_although_no_connection_lasts_for_all_of_it`, in `crates/link/src/protocol/tests.rs`.

**Cost.** One more copy of large messages at a remote receiver, and a changed protocol. Speed not measured.
