# worker-takes-logged-draft

Status: fixed

- **Found by** a model, testing the fix of [worker-unended-text-fails-next](worker-unended-text-fails-next.md), which it
  came with.
- **How it showed.** A worker that logged its answer before filling it in, as in `print("starting on",
  json.dumps(answer))`, had that draft saved.
- **Cause.** Any line that ended in an answer was taken for one.
- **Fix.** Text that ends as a label does, in a blank or a separator, is refused as it was. What that leaves is
  [worker-unended-label-fails-next](worker-unended-label-fails-next.md).
- **Test.** `attempts::workers::an_answer_after_a_label_is_refused_since_it_may_be_a_draft`, in `crates/cli/tests/runs`.
- **Cost.** None.
