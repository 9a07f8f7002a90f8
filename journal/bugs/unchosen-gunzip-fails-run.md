# unchosen-gunzip-fails-run

Status: open
Part: 3

- **Found by** a model, testing the fix of early-reader-takes-damaged-gzip.
- **How it showed.** A `gunzip` that only an untaken branch reads fails the run on input that isn't gzip, if a `take` is behind
  it. In 0.3.0 that run succeeded. Move the `gunzip` into the branch.
- **Promise.** LANG-2.
- **Likely cause.** `find_checks` in `crates/lang/src/emit/checksums.rs` follows a stream into branches, but `add_check` puts
  the reader of all of it outside them, where it always runs.
- **Test.** `checks/open-bugs/tests/unchosen-gunzip-fails-run`, which is expected to fail.
