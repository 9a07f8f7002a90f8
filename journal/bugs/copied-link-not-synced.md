# copied-link-not-synced

Status: fixed

Found by a model, testing others' leads.

**How it showed.** Where `write_files` can't make a hard link, it makes a copy that it never syncs. After exit 0 and a
power loss, that file is empty.

**Cause.** The copy that stands for a refused hard link was renamed with no sync of its content.

**Fix.** As in [hard-link-half-copied](hard-link-half-copied.md). A link that came with a body uses that, which the
commit has synced.

**Test.** `a_copy_that_stands_for_a_hard_link_is_synced_before_it_is_named`, in `crates/cli/tests/runs/saving/links.rs`.

**Cost.** A sync for each such copy.
