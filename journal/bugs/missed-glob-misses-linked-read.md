# missed-glob-misses-linked-read

Status: fixed
Class: A
Group: 22

- **Found by** a model, as what the fix of [missed-glob-acts-before-failing](missed-glob-acts-before-failing.md) left.
- **How it showed.** A `try` finds nothing for a glob that passes through a link. A file then appears behind that link, and the run reads it by its real name, with exit 0.
- **Cause.** A read was matched only by the names that it has met.
- **Fix.** A walk that finds nothing tells of each link that it would enter. A read behind one is also matched under the name that this gives it (`crates/state/src/reads/aliases.rs`). A new root learns the links as it looks again.
- **Cost.** Those links are in memory, and each such finding takes a pass over the journal.
- **Test.** `a_missed_glob_binds_the_real_names_of_what_is_behind_its_links` (crates/cli/tests/runs/saving/versions.rs).
