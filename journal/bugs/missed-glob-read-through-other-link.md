# missed-glob-read-through-other-link

Status: fixed

- **Found by** a model, by reading, as what the fix of [missed-glob-misses-other-reads](missed-glob-misses-other-reads.md) left.
- **How it showed.** `try { read_files("in/*/a") }` failed, `in/link/a` was made behind a link, and `read("in/link/a")` succeeded, with exit 0.
- **Cause.** A read was matched against the missed globs by its resolved path. Its spelling counted only if the link was its last
  part, or among the glob's fixed folders, since `**` enters no link and the matcher couldn't be told where one was.
- **Fix.** A read has a name from each link that the system meets for it (`crates/state/src/reads/ways.rs`). Each is journalled with
  the places of its links, and matched by the walk's own rule for links, in either order. Only programs with a `try` of a source pay for that.
- **Not built.** Walking the glob again at such a read is exact too, but quadratic when `**` passes over the link. Links
  that a read didn't meet are [missed-glob-misses-linked-read](missed-glob-misses-linked-read.md).
- **Tests.** `a_missed_glob_binds_reads_behind_the_links_that_it_enters`, which failed before, and `a_missed_glob_allows_reads_behind_the_links_that_it_passes_over`.
