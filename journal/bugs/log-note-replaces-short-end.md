# log-note-replaces-short-end

Status: fixed

- **Found by** a model, putting back an assertion that the fix of [large-run-loses-failed-log](large-run-loses-failed-log.md)
  had dropped. It was never released.
- **How it showed.** Near `--log-limit`, a last log of 9 bytes was replaced by a longer note that they were left out.
- **Cause.** Longer ends had used up the room, and the note is saved whatever the limit.
- **Fix.** An end that takes no more room than its note is kept.
- **Test.** `a_small_limit_holds_and_leaves_room_for_a_last_short_log`, in `crates/engine/src/root/logs/limit.rs`.
