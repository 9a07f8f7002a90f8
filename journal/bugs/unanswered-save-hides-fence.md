# unanswered-save-hides-fence

Status: fixed

- **Found by** writing a test for [slow-save-renews-replaced-root](slow-save-renews-replaced-root.md).
- **How it showed.** A save has reached the bucket, but its answer is late, and a successor puts its fence after it. The old root looked for a fence only
  at the save's own number, so it went on renewing its engines' leases, and two attempts at a command overlapped.
- **Fix.** The look passes over the root's own objects, to the first number that is free or another's.
- **Test.** `a_fence_is_found_behind_a_save_that_has_had_no_answer`.
