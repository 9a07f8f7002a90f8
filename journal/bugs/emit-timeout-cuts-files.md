# emit-timeout-cuts-files

Status: fixed

**Found by** a model, testing commands.

**How it showed.** When `timeout` kills a command that is writing several `emit` files at once, the kill closes them, so
they count as complete: half-written files are published.

**Cause.** A kill closes files just as their writers would, and any closed file with a later one was complete.

**Fix.** A file is given only once the guard has said, after the close was seen, that the command is undisturbed. If a step
is stopped or lost, the rest is dropped. If a signal ends it, or it leaves processes to be killed, the rest is dropped from the first file that was closed
after its successor appeared. For such a file the question waits 0.1 s, so that a writer's crash can end the command first.
A writer that dies while its command carries on is [emit-gives-file-of-hidden-kill](emit-gives-file-of-hidden-kill.md).

**Test.** `attempts::emitted::files_that_a_kill_closes_are_not_given`, in `crates/cli/tests/runs`.

**Cost.** A round trip to the guard for each batch of files. A whole file that was closed late, just before a failure, is
left out. Speed not measured.
