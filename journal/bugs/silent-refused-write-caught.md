# silent-refused-write-caught

Status: open
Part: 1
Summary: A command reserves more room than the scratch disk has, in one request, and its log doesn't end by saying so. `try` takes that for its own failure.

- **Found by** a model, as what remains of [large-refused-write-caught](large-refused-write-caught.md).
- **How it showed.** A command reserves more room than the scratch disk has, in one request, and its log doesn't end by saying
  so. `try` takes that for its own failure.
- **Cause.** The system keeps no record of a refused write.
- **Tried.** Judging by what a parent can see, and tracing the writes: see
  [full-scratch-leaves-no-trace](full-scratch-leaves-no-trace.md).
- **Test.** `checks/open-bugs/tests/silent-refused-write-caught`, which is expected to fail.
