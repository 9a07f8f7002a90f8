# page-lacks-failing-line

Status: open
Part: 3
Summary: The middle of a long `stdout` that was piped elsewhere isn't in the log, unless the command has `log: true`.

- **Found by** a model.
- **How it showed.** The middle of a long `stdout` that was piped elsewhere isn't in the log, unless the command has `log: true`.
- **Cause.** Only its two ends are kept. The log says so.
