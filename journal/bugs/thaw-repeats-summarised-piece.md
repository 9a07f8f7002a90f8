# thaw-repeats-summarised-piece

Status: open
Class: A
Group: 12
Summary: With a state in a bucket and a log of over 1 MiB, one piece of a thawed command's log can still be there twice.

- **Found by** a model, by reading, while it fixed [thaw-log-repeats-or-gaps](thaw-log-repeats-or-gaps.md), of which this is what is left. It hasn't been seen.
- **Cause.** A new root doesn't fetch the part of a log that the bucket's summary covers, so it can't find an unconfirmed piece there. The old root must have saved the piece, sent it and
  extended the summary, which it does once for each MiB, and all that before its confirmation reached the engine.
- **A fix to try.** Read the series from the last confirmed piece, if that was left out.
- **Test.** None yet.
