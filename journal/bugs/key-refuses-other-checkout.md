# key-refuses-other-checkout

Status: open
Class: C
Group: 24
Summary: A program has `cache_folders`, and its folder has no Git remote. The same `submit --key --upload` from an equal folder at another path, as on a second CI worker, is refused as "another request".

- **Found by** a model, testing repeated submissions.
- **How it showed.** A program has `cache_folders`, and its folder has no Git remote. The same `submit --key --upload` from an
  equal folder at another path, as on a second CI worker, is refused as "another request".
- **Promise.** SVC-2.
- **Likely cause.** `submission` (crates/cli/src/commands/submit.rs) adds the absolute path as the option `cache-project`, which
  `Submission::digest` (crates/service/src/model.rs) compares.
- **Test.** `checks/open-bugs/tests/key-refuses-other-checkout`, which is expected to fail.
