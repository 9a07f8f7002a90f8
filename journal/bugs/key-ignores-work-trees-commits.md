# key-ignores-work-trees-commits

Status: open
Class: A
Group: 24
Summary: In a linked Git work tree, `submit --key --upload` doesn't compare refs. If the service is on the same machine and the run reads the repository, a repeat after a new commit or tag gives the old result, unless the files have changed too.

- **Found by** a model, testing the fix of [key-ignores-uploaded-commits](key-ignores-uploaded-commits.md). It showed every time.
- **Promise:** SVC-2.
- **Cause:** There `.git` is a file with the absolute path of a repository that isn't uploaded. `Repositories::reduce` (crates/service/src/contents/repositories.rs) drops the file, and `read_git` follows it out of the upload, to the submitter's live repository.
- **A fix to try:** Treat such a file as a link that leads out of the upload, so that `read_git` fails by name. A command's own `git` would still follow it.
- **Test:** `checks/open-bugs/tests/key-ignores-work-trees-commits`, which is expected to fail.
