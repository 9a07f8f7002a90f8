# overfull-quota-starves-sink

Status: fixed
Part: 3

- **Found by** a model, when two tests of `faults::restarting` failed now and then with their threads stalled at random.
- **How it showed.** A `live` command's last output had passed `--spool`. The `append` that was working it off stood still, and the run
  ended as `over_limit`.
- **Cause.** A sink removed a published segment while its bytes were still excused, so for a moment they were subtracted twice. The
  quota's `excess` fell by that much for good, which took up to 4 MiB from the sinks' share. It also left out the headers of stored pieces.
- **Fix.** Bytes lose their excuse before they are removed, and `excess` counts the headers.
- **Test.** `removing_published_bytes_leaves_the_sinks_their_share_of_an_overfull_quota` (crates/state/src/staging/segmented.rs).
- **Cost.** None.
