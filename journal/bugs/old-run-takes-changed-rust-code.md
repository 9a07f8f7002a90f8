# old-run-takes-changed-rust-code

Status: fixed

- **Found by** a model, reading a fix.
- **How it showed.** `resume` of an earlier release's run accepts a binary whose own Rust treatments have changed.
- **Likely cause.** Those releases didn't record them.
- **Fix.** [The rule for older releases](../rule-older-releases.md): such a run is refused.
- **Test.** `treatments_written_in_rust_go_on_only_where_their_version_is_recorded`.
