# resume-takes-changed-rust-code

Status: fixed

- **Found by** a model.
- **How it showed.** `resume` with a rebuilt Rust treatment mixes two versions' output (docs/rust-treatments.md). Not tried.
- **Cause.** Only engines compared the versions of their treatments.
- **Fix.** A run that calls such a treatment records that version, or the binary's hash, and `resume` refuses any other. Earlier
  releases recorded nothing to compare with.
- **Test.** `only_the_build_that_began_a_run_resumes_it` (examples/spikes/tests/engines.rs).
- **Cost.** Without `set_version`, the root hashes its binary once more, and any rebuild is refused. Speed not measured.
