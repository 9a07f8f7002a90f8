# worker-unended-label-fails-next

Status: open
Class: C
Group: 4
Summary: A `worker` that prints text with no newline that ends in a blank or a separator, such as `waiting... `, fails the next item.

- **Found by** a model, as what remains after the fix of
  [worker-unended-text-fails-next](worker-unended-text-fails-next.md).
- **How it showed.** A `worker` that prints text with no line end that ends in a blank or a separator, such as
  `waiting... `, fails the next item.
- **Cause.** With the answer after it, that is the same line as a draft that is logged under a label.
- **Tried.** Taking it was [worker-takes-logged-draft](worker-takes-logged-draft.md). Sending the item's last byte only
  once the rest has been read would tell which text came first, but breaks a worker that expects a line in one read, and
  misses text in its buffer.
- **Test.** `checks/open-bugs/tests/worker-unended-label-fails-next`, which is expected to fail.
- **Cost.** None.
