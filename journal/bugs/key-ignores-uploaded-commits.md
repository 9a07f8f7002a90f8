# key-ignores-uploaded-commits

Status: fixed
Class: A
Group: 24

- **Found by** a model, as a tester. It showed every time, with `read_git` of a branch that had moved, and with `git describe` after a new tag.
- **How it showed:** `submit --key` doesn't compare anything in an uploaded `.git`. If the program reads that, by `read_git` or a command such as `git describe`, a repeat after a new commit or tag isn't refused. It prints and downloads the old build, with exit 0.
- **Promise:** SVC-2, "Another program, other parameters or other uploaded files are refused" (`docs/service.md`). The manual excepts only secrets and times.
- **Cause:** `Contents::read` in `crates/service/src/contents.rs` drops every path with a part `.git`, so that a fresh checkout counts as the same. It is what the fix of `same-key-ignores-new-upload` left.
- **Fix:** `contents/repositories.rs` reduces each `.git`, with its submodules, to `HEAD`, the refs whether loose or packed, `shallow` and the staged entries. A table that it doesn't understand counts by its bytes. Digests have a new form, so that one from an earlier `submit` is never taken on trust. Waiting to see whether the first run reads `.git` wouldn't do, since that may still be queued. The group's list of paths and hashes has no bearing on this, and wasn't built.
- **Cost:** A retry from a fresh clone is refused if any fetched ref has moved, or if the repository has reftables or a split index ([key-refuses-same-repository](key-refuses-same-repository.md)). `config` and hooks still don't count, since CI systems put a new token in the first for each job.
- **Test:** `a_key_takes_another_clone_but_no_other_refs_or_staged_files` (crates/cli/tests/service/repeats.rs).
