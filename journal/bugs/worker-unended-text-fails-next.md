# worker-unended-text-fails-next

Status: open

- **Found by** a model, testing the fixes of 0.2.0.
- **How it shows.** A `worker` that prints text with no newline after its answer, such as a progress dot, fails the next
  item.
- **Tried.** No fix yet.
- **Test.** `checks/open-bugs/tests/worker-unended-text-fails-next`, which is expected to fail.
