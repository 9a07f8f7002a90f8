# take-over-stdout-offset-zero

Status: fixed

- **Found by** a model, killing a service's machine after its run had printed everything.
- **How it showed.** The service that finished the run gave an empty `stdout`, and said that it started at offset 0.
- **Cause.** `stdout` was a file on the lost machine, and the next one noted its first offset only when it printed a byte.
- **Fix.** With its state in object storage, a run prints to [a series there](../reports-in-the-bucket.md), so every service has all of it.
- **Test.** `checks/cases/take-over-stdout-offset-zero`, and `crates/cli/tests/service/reports.rs`.
