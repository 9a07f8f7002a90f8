# resume-takes-changed-rust-code

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** `resume` with a rebuilt Rust treatment mixes two versions' output (docs/rust-treatments.md). Not tried.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
