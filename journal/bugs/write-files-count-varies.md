# write-files-count-varies

Status: fixed

Found by a model, testing plain use.

**How it showed.** The number that `write_files` gives changes with what else reads the same files.

**Cause.** The sink counted the bytes that travelled, and whether a link has a body depends on all readers.

**Fix.** It adds up the bodies of plain files, under their first names. Runs of earlier releases keep the old count. In
object storage, where every name has a body, it is as before.

**Test.** `the_count_of_a_tree_does_not_depend_on_its_other_readers`, in `crates/cli/tests/runs/saving/sinks.rs`.

**Cost.** The count changes for trees with links. The sink's saved state has it at its end.
