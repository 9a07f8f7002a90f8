# worker-unended-text-fails-next

Status: fixed

- **Found by** a model, testing the fixes of 0.2.0.
- **How it showed.** A `worker` that printed text with no line end, such as a progress dot, failed the next item.
- **Cause.** The text became the start of the next answer's line, which was refused.
- **Fix.** Text before a whole answer on its line goes to the log, unless it has the `id`. Parting them by when they
  came was rejected, since the worker's buffer may send both at once.
- **Test.** `attempts::workers::text_with_no_line_end_before_an_answer_is_logged`, in `crates/cli/tests/runs`.
- **Cost.** An answer is parsed twice. A line of the log that ends in a whole answer is taken for it, where it failed
  the item. Speed not measured.
