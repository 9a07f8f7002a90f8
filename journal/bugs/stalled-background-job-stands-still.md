# stalled-background-job-stands-still

Status: fixed

- **Found by** a model, running tests with stalled threads.
- **How it showed.** On a stalled machine, a run whose background job writes kept files had no event for 60 s, twice in 88 runs.
- **Cause.** The wrapper of a `>(...)` starts its body, and then takes the name by which the guard knows it. If the command exited in between, the
  guard took the body for a job that writes a kept file, and never changed its mind. So it didn't kill the daemon that held that reader's pipe, and
  failed the step after `--grace`, which is 120 s in that test.
- **How it was traced.** Stalls of the engine and the guard showed nothing, in 120 runs of the test and 656 commands of 0.4.0: it is the shell that must
  stall. Holding the wrapper up showed it at will, in 0.4.0 too. The two first failures left no trace, so it is only likely that they were this.
- **Fix.** A process is awaited as a writer only while it counts as a job.
- **Test.** `a_reader_is_no_longer_awaited_once_its_wrapper_has_its_name`.
