# returning-root-misses-cancel

Status: fixed
Class: A
Group: 10

- **Found by** a model, testing the fix of [cancel-cannot-reach-s3-run](cancel-cannot-reach-s3-run.md). A root had stopped for an outage. `cancel` from another folder
  said that it would be cancelled when it next reached the store. It resumed itself, deployed and succeeded.
- **Cause.** The note is for one root, and a root that resumes itself has a new number.
- **Fix.** It reads its earlier note after its fence, and before it starts anything. A `resume` by hand still ignores the note.
- **Test.** `a_root_that_resumes_itself_heeds_the_cancel_that_it_had_missed`.
