# kill-by-hand-loses-last-events

Status: fixed
Class: A
Group: 12

- **Found by** a model, by reading. It is what is left of [kill-loses-events-of-saved-commands](kill-loses-events-of-saved-commands.md), and hasn't been seen.
- **Cause.** One thread writes the state's events and the user's copy, and a commit must not wait for the reader of that.
- **Fix.** The user's copy has a thread of its own, and every root's commit waits for the state's file.
- **Test.** `a_flush_waits_for_the_states_file_and_not_for_the_copy`, in `crates/engine/src/root/events/mod.rs`.
