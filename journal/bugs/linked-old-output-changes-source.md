# linked-old-output-changes-source

Status: fixed

Found by a model, testing sources and sinks.

**How it showed.** Replacing an old output that is a hard link to a source (`cp -al`) makes the run say that its
untouched source has changed, and no `resume` is accepted.

**Cause.** Keeping and replacing one name of a file moves the change time of the others.

**Fix.** The run journals the change time that a file with several names had before. That counts for as long as its
inode, size and modification time stay.

**Test.** `replacing_an_old_output_that_is_a_link_to_a_source_does_not_change_that`, in
`crates/cli/tests/runs/saving/links.rs`.

**Cost.** A new journal entry, `Relinked`. A later edit of such a source that keeps its size and sets its time back
isn't noticed.
