# emit-loses-copied-files

Status: fixed

- **Found by** a model.
- **How it showed.** A recorder moves each finished segment into place with `mv`, and removes old ones. If it wrote them on
  another file system, as /tmp is in every image, `mv` copies. Then no segment comes out while it runs, those that it has removed
  are lost, and the run succeeds.
- **Cause.** Only renames were watched, and a copy looks like any file that is written in place.
- **Fix.** Removals are watched too. A match that goes without having been declared, and was no input, fails the step with advice.
- **Test.** `a_match_that_was_written_in_place_must_not_go_undeclared`, in `crates/commands`.
- **Cost.** A temporary file that matches `emit` must be excluded. Removals take room in the kernel's queue.
