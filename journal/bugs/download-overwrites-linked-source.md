# download-overwrites-linked-source

Status: open
Part: 1
Summary: A run reads `latest`, a link to `take2`, and writes `take2`. `run` refuses that, but with `--upload "$PWD/latest" --download .` the download overwrites the source, with exit 0. `--upload latest` is safe.

- **Found by** a model, testing the fix for `download-merges-linked-outputs`.
- **How it showed.** A run reads `latest`, a link to `take2`, and writes `take2`. `run` refuses that, but with
  `--upload "$PWD/latest" --download .` the download overwrites the source, with exit 0. `--upload latest` is safe.
- **Promise.** OUT-9, SVC-10.
- **Likely cause.** `Delivery::new` (crates/service/src/download.rs) compares inputs with the paths as they were given, but
  `Packing::add_given` sends a path that is absolute or has `..` under its last name.
- **Test.** `checks/open-bugs/tests/download-overwrites-linked-source`, which is expected to fail.
