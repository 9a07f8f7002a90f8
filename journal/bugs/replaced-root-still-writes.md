# replaced-root-still-writes

Status: fixed

- **Found by** a model.
- **How it showed.** A root is paused with a segment on its way to the bucket. Its successor finishes the channel, and
  `retain` removes that segment. It then comes back, and stays for good.
- **Cause.** A segment's write was conditional on its key being absent, which it is again after the removal.
- **Fix.** Segments are uploads, and a new root aborts those of the commit that it inherits. See [the entry](../replaced-roots-and-repeats.md).
- **Test.** `a_root_that_stood_still_at_any_request_brings_no_removed_file_back`.
