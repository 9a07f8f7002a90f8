# replaced-root-still-writes

Status: open
Part: 2
Summary: A root is paused with a segment on its way to the bucket. Its successor finishes the channel, and `retain` removes that segment. It then comes back, and stays for good.

- **Found by** a model.
- **How it showed.** A root is paused with a segment on its way to the bucket. Its successor finishes the channel, and
  `retain` removes that segment. It then comes back, and stays for good.
- **Likely cause.** (from the manual) a new segment's write is conditional on the key being absent, which it is again after
  the removal.
- **Elsewhere.** not tried: a woken root's lines in an ended run's `stdout` and logs.
- **Tried.** Nothing yet.
- **A fix to try.** send segments as uploads, which the successor aborts, as versions are. That triples each segment's
  requests, which may cost more users than it helps. Or have a root that learns of its replacement remove what it put beyond
  the successor's window.
- **Mind.** a replaced root mustn't remove anything. Names may come again, so it could take its successor's file
  (`minio-late-delete-takes-new-segment`).
- **Test.** `checks/open-bugs/tests/replaced-root-still-writes`, which is expected to fail.
