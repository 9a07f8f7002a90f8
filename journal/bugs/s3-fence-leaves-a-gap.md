# s3-fence-leaves-a-gap

Status: fixed

- **Found by:** a model, reading how a root takes over a state in a bucket.
- **How it showed:** An old root could still confirm records after a `resume` had taken over, and the new root lacked them.
- **Cause:** Against a busy root, a `resume` puts several fences at once. If it died with only a later one in place, the next
  `resume` put its own after that, and the numbers before were still free for the old root.
- **Fix:** A root takes over only when no number is free between the last saved object and its fence. It fences those that are, and fetches again.
- **Test:** `a_rival_that_died_among_its_fences_leaves_the_old_root_no_room` (crates/storage/tests/remote/state.rs).
