# endless-tar-forgets-paths

Status: fixed

- **How it showed.** In a program with `stdin()` or a `live` command, `tar()` packs two files that clash, with exit 0, if more
  than 512 other paths come between them.
- **Fix.** [What a run has seen is never revised or forgotten](../rule-one-version.md). `tar` remembers every path.
- **Test.** `tar_forgets_no_path_of_an_endless_input`, in `crates/cli/tests/runs/saving/versions.rs`.
