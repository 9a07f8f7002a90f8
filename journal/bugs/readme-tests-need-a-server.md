# readme-tests-need-a-server

Status: fixed
Class: C
Group: 25

- **Found by** a model, on a fresh clone: `cargo test --workspace` failed for want of `weed`.
- **Cause.** `replicas_call_them_back_too` wasn't marked as ignored, and CI had its servers on the `PATH`.
- **Fix.** It is marked, so it runs as a job of its own. The README names each program that the tests need.
- **Test.** CI runs the README's command under `.ci/plain-path`, which has only those programs.
