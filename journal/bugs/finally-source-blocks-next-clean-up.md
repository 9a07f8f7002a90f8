# finally-source-blocks-next-clean-up

Status: open
Part: 2
Summary: A command makes a cluster and notes its name in a file, which `finally` reads to delete it. The tests fail, and `finally` cleans up. `resume` makes another cluster and passes, but its `finally` is held to the file as the first one read it. It fails before it deletes anything, and neither `resume` nor `cancel` can ever run it.

- **Found by** a model.
- **How it showed.** A command makes a cluster and notes its name in a file, which `finally` reads to delete it. The tests
  fail, and `finally` cleans up. `resume` makes another cluster and passes, but its `finally` is held to the file as the
  first one read it. It fails before it deletes anything, and neither `resume` nor `cancel` can ever run it.
- **Likely cause.** a source's identity is journalled by its path for the whole run (crates/storage/src/sources/file.rs:46,
  tree.rs:184), also if only `finally` reads it. But no output rests on what an earlier `finally` read.
- **Elsewhere.** if only `finally` reads a file, such as a clean-up script or short-lived credentials, mending it has
  `resume` refused. If `finally` looks for a report with `try` or `optional` before `main` has written it, `main`'s `write`
  is refused on `resume`.
- **Tried.** Nothing yet.
- **A fix to try.** keep the identities, claims and misses of each `finally` apart, and forget them when the run is resumed.
- **Test.** `checks/open-bugs/tests/finally-source-blocks-next-clean-up`, which is expected to fail.
