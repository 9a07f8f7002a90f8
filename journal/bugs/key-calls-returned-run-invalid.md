# key-calls-returned-run-invalid

Status: open
Part: 3
Summary: A restore forgets a run, `submit --resume s3://...` brings it back, and it deploys. Its `--key` then gives a run that is `invalid`, with exit 2, which means that nothing ran.

- **Found by** an independent tester of the operator's tools.
- **How it showed.** A restore forgets a run, `submit --resume s3://...` brings it back, and it deploys. Its `--key` then gives a run that is `invalid`, with exit 2, which means that nothing ran.
- **Promise.** After a restore, a key brings its run back with the ending that its state has (docs/replicas.md, REPL-7). A run that was taken over shows as `failed` (SVC-6).
- **Likely cause.** `inherit` in crates/service/src/queue/supervisor/inheritance.rs passes over a keeper of another id, so `is_first` stays set and the root is started with `run`. 0.3.0 was not tried.
- **Test.** checks/open-bugs/tests/key-calls-returned-run-invalid, which is expected to fail.
