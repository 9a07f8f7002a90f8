# shape-publishes-foreign-files

Status: fixed

- **Found by:** a model, testing main before 0.5.0. No release has it.
- **How it showed:** While a tree waited for tests, a tool that walks the project added files beside the staged ones, or changed their ACLs
  or their folders' modes. All of that was published, and the run succeeded.
- **Cause:** One rename publishes the whole [shape](../staging-in-shape.md), and only the content of its recorded files was checked.
- **Fix:** A commit lists the shape, and goes file by file unless it has just those files, with the rights of new ones.
- **Test:** `what_another_program_does_in_a_shape_is_not_published` (crates/storage/tests/local/trees.rs).
