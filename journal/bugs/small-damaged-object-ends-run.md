# small-damaged-object-ends-run

Status: fixed
Class: C
Group: 16

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** other promise (a needless failure that `resume` refuses)
- **It takes:** a rare fault: one wrong byte in a download
- **Promise:** object-storage.md, "Damage is fetched again in an object of up to 4 MiB"
- **Showed:** 2 of 2
- **In 0.4.0:** it compared nothing
- **Cause:** `state/src/remote/download.rs:56`: a range is a tenth of the limit for one value, 1.6 MiB by default and 0.4 at 64 MiB, and only one request is retried
- **How it showed.** The manual says that damage is fetched again in an object of up to 4 MiB. With the default --memory that holds only up to 1.6 MiB: one wrong byte on the way in an object of 2 MB ends the run for good, and `resume` is refused.
- **Fix.** An object of up to 4 MiB comes in one request, if that is within the half of a buffer that a download may take. The manual gives the limit for a small `--memory`.
- **Test.** `checks/cases/small-damaged-object-ends-run`.
