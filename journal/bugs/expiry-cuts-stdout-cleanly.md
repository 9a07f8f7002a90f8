# expiry-cuts-stdout-cleanly

Status: fixed

- **Found by** a model, testing the service.
- **How it showed.** If retention removed a run while its `stdout` was being sent, the answer ended early, as a whole one.
- **Cause.** The file is opened for each chunk, and a missing one was taken for one that is yet to be made.
- **Fix.** A file that has been seen and is gone breaks the answer off. So it is for `events` and `stderr`.
- **Test.** `a_stdout_that_goes_while_it_is_sent_ends_in_an_error`, in `crates/cli/tests/service/downloads.rs`.
- **Cost.** None.
