# key-ignores-work-trees-commits

Status: fixed
Class: A
Group: 24

- **Found by** a model, testing the fix of [key-ignores-uploaded-commits](key-ignores-uploaded-commits.md). It showed every time.
- **Promise:** SVC-2.
- **Cause:** There `.git` is a file with the absolute path of a repository that isn't uploaded. `Repositories::reduce` (crates/service/src/contents/repositories.rs) drops the file, and `read_git` follows it out of the upload, to the submitter's live repository.
- **Fix.** `read_git` fails by name on an uploaded `.git` file that leads out of the upload.
- **Test.** `checks/cases/key-ignores-work-trees-commits`.
