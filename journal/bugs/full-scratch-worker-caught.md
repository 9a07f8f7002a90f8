# full-scratch-worker-caught

Status: fixed

- **Found by** a model, testing commands.
- **How it showed.** `try` caught a worker or a service that had failed for a full scratch disk, and had logged that.
- **Cause.** Only a step's log was searched, only a step's status counted as a failure, and nothing watched a worker's disk.
- **Fix.** Their logs are searched too, any failure of the attempt counts, and the disk is watched while an item is at work.
- **Test.** `attempts::forced_ends::a_full_scratch_disk_is_blamed_for_a_worker_or_a_service_only_if_it_lacked_its_reserve`, in
  `crates/cli/tests/runs`.
- **Cost.** The disk is measured during each item that takes over 5 ms. Speed not measured.

Since [the rule for how a command ends](../rule-command-ends.md), no log is searched, and only the reserve counts.
