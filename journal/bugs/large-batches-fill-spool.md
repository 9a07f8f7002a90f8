# large-batches-fill-spool

Status: open

- **Found by** a model, testing other testers' leads.
- **How it showed.** `seq 12000000` through `stdin() | lines() | batches(100000) | each(...) | append(...)` ends as
  `over_limit` with `--spool 16MiB`. With `batches(20000)` it doesn't.
- **Cause.** Read, not traced: `batches` saves a state only while its list and its unread input are each under 64 KiB. With
  large batches that is seldom so when a checkpoint is due, so old input is never let go.
- **Tried.** It was reproduced, and nothing was built. The step would have to end at a batch's last item, and be
  checkpointed there with its input not yet taken.
- **Test.** None.
- **Cost.** None.
