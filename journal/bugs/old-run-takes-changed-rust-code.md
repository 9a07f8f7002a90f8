# old-run-takes-changed-rust-code

Status: open
Part: 1
Summary: `resume` of an earlier release's run accepts a binary whose own Rust treatments have changed.

- **Found by** a model, reading a fix.
- **How it showed.** `resume` of an earlier release's run accepts a binary whose own Rust treatments have changed.
- **Likely cause.** Those releases didn't record them.
- **Test.** None yet.
