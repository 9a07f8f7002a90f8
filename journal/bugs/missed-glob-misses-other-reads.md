# missed-glob-misses-other-reads

Status: open
Part: 1
Summary: A `try` finds that nothing matches a glob. If a matching file or object then comes, a step that reads it by name or by another glob gets it, and the run exits with 0. The same glob, a missed path, and `resume` for a local glob all notice.

- **Found by** an independent trial of [the rule for inputs](../rule-one-version.md).
- **How it showed.** `try { read_files("in/*") }` fails, `in/a` is made, and `read("in/a")` or `read_files("./in/*")` succeeds. For
  objects it showed across a `resume`.
- **Promise.** docs/storage.md: "A file has one version in a run, under any spelling", and "missing" is a version.
- **Likely cause.** `look` (crates/storage/src/sources/missing.rs) records a glob's finding under the glob's text, and only a path's under
  the canonical path. `Misses` has the missed globs, but only writes are matched against them, and `Entry::Missed` doesn't say whether
  a glob matched nothing or met an unreadable file. The other order, a file that is read and removed before the glob looks, would need the
  paths that were read, of which only hashes are at hand.
- **Test.** checks/open-bugs/tests/missed-glob-misses-other-reads, which is expected to fail.
