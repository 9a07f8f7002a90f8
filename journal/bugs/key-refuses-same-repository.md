# key-refuses-same-repository

Status: open
Class: C
Group: 24
Summary: An honest repeat of `submit --key` is refused as "another upload" if the uploaded `.git` has a split index or reftables that Git has written anew. So is one with any `.git`, if 0.5.0 submitted the first and that upload has expired. Repeat it without `--upload` to get the run.

- **Found by** a model, testing the fix of [key-ignores-uploaded-commits](key-ignores-uploaded-commits.md), with which it came. 0.5.0 took all three.
- **How it showed:** With `core.splitIndex`, after a `git status` in the same checkout. With reftables, from a fresh clone. And with an ordinary clone, once the parts of a 0.5.0 client's upload were removed.
- **Promise:** SVC-2.
- **Cause:** `crates/service/src/contents/repositories.rs` counts those tables by their bytes. A digest from 0.5.0 has nothing of `.git`, so `check_same_upload` can't tell whether the refs have moved, and says that they have.
- **Mended:** The same happened with an index of version 4, which `feature.manyFiles` chooses. That is read now, and `a_key_takes_another_clone_but_no_other_refs_or_staged_files` tests it.
- **Test:** `checks/open-bugs/tests/key-refuses-same-repository`, which is expected to fail.
