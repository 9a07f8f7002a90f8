# restart-passes-capacity

Status: fixed

Found by a model, testing operations.

**How it showed.** A restarted orchestrator grants engines before all hosts and runs have come back, and so passes
--capacity for as long as those engines work.

**Cause.** A new orchestrator counted only what had come back so far.

**Fix.** With a capacity or a quota, it starts nothing in its first 3 s once it has seen an older run or engine. Hosts
and runs redial each second. One that stays away for longer is still not counted until it is back.

**Test.** `nothing_starts_until_the_others_have_had_time_to_come_back`, in
`crates/orchestrator/tests/model/restarts.rs`.

**Cost.** New engines wait for up to 3 s after a restart.
