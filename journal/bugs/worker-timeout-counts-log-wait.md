# worker-timeout-counts-log-wait

Status: fixed

**Found by** a model, testing commands.

**How it showed.** A worker's `timeout` counts the time that its engine waits for the root to take its log. So a root that
pauses for half a lease fails an item that answered in 0.3 s.

**Cause.** A worker's timeout was a plain sleep, and its answer wasn't read while its log waited.

**Fix.** It has the timer that other commands have, and an answer that is in the pipe when the time is up counts. A
service's time to be ready is still plain time.

**Test.** `attempts::workers::an_answer_counts_though_the_log_waits_for_longer_than_the_timeout`, in
`crates/cli/tests/runs`.

**Cost.** None known. Speed not measured.
