# touched-link-diverges

Status: fixed

Found by a model, testing state.

**How it showed.** A resumed run takes any symbolic link in its output folder with a recent change time for its own, so
after `chown -R out` it ends as `diverged` for good, though it has written nothing.

**Cause.** A symbolic link has no label, so any with a young change time was taken for the run's own.

**Fix.** A run labels each folder in which it puts a link. A link is the run's only in such a folder, and only if it was
born after the run began, where the file system says.

**Test.** `an_old_link_that_was_given_to_another_owner_is_still_replaced`, in `crates/cli/tests/runs/saving/links.rs`.

**Cost.** Output folders with links carry the attribute `user.offshoot`.
