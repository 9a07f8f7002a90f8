# try-sees-source-come-and-go

Status: open
Part: 1
Summary: Each item reads one optional settings file in a `try`. If that file is added or removed during the run, or before `resume`, some items use it and others don't, with exit 0. An edit fails the run. Objects, URLs and globs behave alike.

- **Found by** an independent tester of the clients and connectors.
- **How it showed.** Each item reads one optional settings file in a `try`. If that file is added or removed during the run, or before `resume`, some items use it and others don't, with exit 0. An edit fails the run. Objects, URLs and globs behave alike.
- **Promise.** SRC-1, S3-3 and SRC-4. docs/storage.md: "A file has one version in a run", and "A path or glob that a `try` finds missing counts as read too".
- **Likely cause.** `look` (crates/storage/src/sources/missing.rs) and `look_out` (crates/storage/src/remote/lookout.rs) journal a finding under the step's own place. Nothing compares it with other looks or reads of that path, and `resume` doesn't look at `Entry::Missed` paths again. 0.3.0 has it too.
- **Test.** checks/open-bugs/tests/try-sees-source-come-and-go, which is expected to fail.
