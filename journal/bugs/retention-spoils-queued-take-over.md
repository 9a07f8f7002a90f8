# retention-spoils-queued-take-over

Status: fixed

- **Found by** a model, testing the service.
- **How it showed.** A failed run with s3:// state waited in a second service's queue, and retention at the first removed its
  acknowledged bytes from a disk that both share.
- **Cause.** A run that was given to a service by hand left no mark in the store until its root started.
- **Fix.** The service notes beside the last turn that it has accepted the run, before it answers, and retention looks for that.
- **Test.** `retention_leaves_what_a_run_has_staged_while_it_waits_at_another_service`, in
  `crates/cli/tests/service/restoring.rs`.
- **Cost.** Two more requests for each take-over. If the run is refused or cancelled there before it starts, what it has staged
  stays.
