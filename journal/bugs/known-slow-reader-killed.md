# known-slow-reader-killed

Status: fixed

**Found by** a model, testing others' leads.

**How it showed.** Known fault A5: a `>(...)` reader that has taken all its input and waits, as an upload does for its
server, is killed after --grace in silence. The output is cut off, with exit 0.

**Cause.** A reader that is idle with an empty pipe was taken for a daemon.

**Fix.** The wrapper of a `>(...)` names its process `sh-reader`. The guard gives all below it the grace, and fails the step
if any is left. If idle daemons may have kept it from its end, those are killed first and it gets another grace.

**Test.** `attempts::scripts::an_idle_reader_that_outlasts_its_grace_fails_the_command`, in `crates/cli/tests/runs`.

**Cost.** A `>(...)` that never ends now fails its step. Speed not measured.
