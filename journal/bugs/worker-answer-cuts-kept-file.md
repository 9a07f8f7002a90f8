# worker-answer-cuts-kept-file

Status: fixed
Class: A
Group: 4

- **Found by** a model.
- **How it showed.** A worker answered with a kept file still open and unflushed. It was saved empty, with exit 0.
- **Cause.** Only the guard waited for writers, and only at a process's exit.
- **Fix.** Once the item's folder is out of the worker's reach, the kernel is asked, by a lease, whether any kept file is open or
  mapped for writing. Such a writer gets the grace, and then the item fails by name.
- **Left.** [worker-file-unasked-without-leases](worker-file-unasked-without-leases.md).
- **Cost.** One more walk of the kept files, with an `open` of each.
- **Test.** `a_file_that_a_worker_has_open_when_it_answers_is_waited_for`, in `crates/commands/tests/commands/wholeness.rs`.
