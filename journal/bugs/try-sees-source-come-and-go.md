# try-sees-source-come-and-go

Status: fixed

- **How it showed.** Each item reads one optional settings file in a `try`. If that file is added or removed during the run, or before `resume`, some items use it and others don't, with exit 0. An edit fails the run. Objects, URLs and globs behave alike.
- **Fix.** [What a run has seen is never revised or forgotten](../rule-one-version.md). "Missing" is a version of a path.
- **Test.** `a_source_that_comes_or_goes_between_two_looks_fails_the_run`, in `crates/cli/tests/runs/saving/versions.rs`.
