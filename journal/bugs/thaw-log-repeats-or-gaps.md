# thaw-log-repeats-or-gaps

Status: fixed
Class: A
Group: 12

- **Found by** a model. After a thaw, a piece of a command's log was there twice, with no mark.
- **Cause.** The root had saved the piece and not confirmed it, so the thaw sent it again. A new root also lacked the records that reached the bucket while it started.
- **Fix.** The root reads what the log has of the attempt after its last confirmed piece, and drops that much if it is sent again. Late records are put in its file. The excuse in `checks/replicas` is gone. See [whole-or-absent](../whole-or-absent.md).
- **Test.** `checks/cases/thaw-log-repeats-or-gaps`, and a seeded test in `logs/mod.rs`.
