# full-scratch-worker-caught

Status: fixed

- **Found by** a model, testing commands.
- **How it showed.** `try` caught a worker or a service that had failed for a full scratch disk, and had logged that.
- **Cause.** Only a step's log was searched, only a step's status counted as a failure, and nothing watched a worker's disk.
- **Fix.** Their logs are searched too, any failure of the attempt counts, and the disk is watched while an item is at work.
- **Test.** `attempts::forced_ends::a_full_scratch_disk_is_blamed_when_a_worker_or_a_service_names_it`, in
  `crates/cli/tests/runs`.
- **Cost.** The disk is measured during each item that takes over 5 ms. Speed not measured.
