# key-refuses-earlier-download

Status: open
Class: C
Group: 24
Summary: After `submit --key k --upload . --download got`, a repeat without that `--download` is refused as "another upload". So is the very same command, if `submit` is 0.3.0's.

- **Found by** a model, testing the fix of `key-takes-edit-for-download`.
- **How it showed.** After `submit --key k --upload . --download got`, a repeat without that `--download` is refused as "another
  upload". So is the very same command, if `submit` is 0.3.0's.
- **Promise.** SVC-2.
- **Likely cause.** `remove_downloaded` (crates/service/src/contents.rs) knows only the download that the repeat itself names.
- **Test.** `checks/open-bugs/tests/key-refuses-earlier-download`, which is expected to fail.
