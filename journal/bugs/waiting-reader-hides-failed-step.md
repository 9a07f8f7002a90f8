# waiting-reader-hides-failed-step

Status: fixed
Class: B
Group: 18

- **Found by** a model, in every run.
- **How it showed.** A `filter` or an `inside` failed on the `files` of a command that waited for a named pool's slot. The run
  failed only once the pool had stood still, after 15 s. With another command on the pool it hadn't failed after 45 s.
  0.5.0 failed at once if a file had come first and a slot was spare, and else took the same 15 s.
- **Cause.** A built-in's failure counts once a reader needs what comes next. A hand-off with no engine never said so, and it
  now waits for its files without one.
- **Fix.** Such a hand-off needs its files as its command will (`execution/demand.rs`).
- **Left.** [waiting-reader-delays-piped-failure](waiting-reader-delays-piped-failure.md).
- **Test.** `checks/cases/waiting-reader-hides-failed-step`.
