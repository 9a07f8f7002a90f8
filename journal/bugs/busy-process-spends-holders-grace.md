# busy-process-spends-holders-grace

Status: fixed

- **Found by** a model, before the change that caused it was released.
- **How it showed.** A background job waited for a slow reader, beside a busy process that had nothing to do with its output. The step failed, and
  said that the job still held its `stdout`.
- **Cause.** The fix of [endless-holder-never-fails](endless-holder-never-fails.md) counted the processor time of all that was left.
- **Fix.** It counts only those that write an output, and those that feed them through pipes.
- **Test.** `a_job_that_waits_for_its_reader_is_not_charged_for_a_busy_process_beside_it`.
