# cache-folders-same-second

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** With `cache_folders`, two runs that start in one second give two versions of a source the same
second. Python then runs the earlier one's bytecode, with exit 0, though the sources' own times are days apart. That is
saved, so later runs get it too.

**Cause.** A changed input was dated now, even in the second that it had in the version.

**Fix.** If an input has changed, the command waits for a later second than any in the version.

**Test.** `checks/cases/cache-folders-same-second` and `dating::tests` in `crates/folders`.

**Cost.** Up to a second, for a run that closely follows another.
