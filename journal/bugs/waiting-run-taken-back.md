# waiting-run-taken-back

Status: open
Part: 1

- **Found by** a model, testing take-overs of runs that wait for an approval.
- **How it showed.** A run waits for an approval, and goes on at another service or by hand. There it is approved, and then
  cancelled before it deploys. When the first service is back, it takes the run back by itself and deploys. It likewise stops a
  live root of the other service, in the middle of its `once` command.
- **Promise.** SVC-6.
- **Likely cause.** `wake_on_untold_answers` in `crates/service/src/queue/waiting.rs` queues the run, and `rows::claim` begins a
  new term as if somebody had asked for a resume. Nothing looks for the heir of the term in which the run began to wait, or with
  local state for a later root by hand. From the code, a timeout and a cancel of the waiting run take the same way.
- **Test.** `checks/open-bugs/tests/waiting-run-taken-back`, which is expected to fail.
