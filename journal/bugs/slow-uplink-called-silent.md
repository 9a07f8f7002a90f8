# slow-uplink-called-silent

Status: fixed
Class: C
Group: 16

- **How it showed.** On a slow but steady uplink, parts of an upload to a bucket are given up as silent while they are still arriving, and are sent again. At 1 Mbit/s an upload takes twice as long as it needs, and at 256 kbit/s the run fails with "the server doesn't answer".
- **Found by** a model. At 1 Mbit/s a part that was arriving was sent anew in 3 of 3 runs, and in 2 of 2 of 0.5.0. So the bug is older, but eight parts at once make it worse.
  One run each on a busy machine, but for the last row, which failed in 3 of 3:

  | Link | Objects | The link's time | 0.5.0 | Now |
  |---|---|---|---|---|
  | 8 Mbit/s | 12 of 45 MB | 540 s | 650 s | 566 s |
  | 4 Mbit/s | 6 of 45 MB | 540 s | 659 s | Over 900 s |
  | 2 Mbit/s | 1 of 45 MB | 180 s | 189 s | 191 s |
  | 1 Mbit/s | 1 of 42 MB | 336 s | 407 s | 784 s |
  | 256 kbit/s | 1 of 45 MB | 1,406 s | Still going at 900 s | `failed` after 279 to 372 s |
- **Promise.** LIM-12 gives a store up only if it is busy, broken off or silent. `crates/web/src/patience.rs`: "No request has a limit on its whole time, since its size and the link's speed vary."
- **Cause.** `try_once` in `crates/s3/src/exchange.rs` notes progress only when the client takes the next piece of the body. A piece in memory may have 1 MiB, and the
  client and the socket buffer more. `draining` allows for that at 256 KiB/s for each connection, but all parts share the link. `PARTS_AHEAD` and `BUFFERS_MAX` in
  `crates/sinks/src/remote/upload/sender.rs` now give each a quarter of its earlier share. What an abandoned try has left in its socket is still sent, beside the new try.
- **Fix.** Bodies are handed over in pieces of 16 KiB. What is in the buffers is taken to drain at the pace of the slowest body that is under way, for up to two minutes. The client doesn't give its sockets, so
  acknowledged bytes can't be counted. A first try went by each body's own pace, and still resent the short last part, which fitted into the buffers whole.
- **Cost.** While some upload goes at under 256 KiB/s, a write to a silent store is waited for up to two minutes longer at each try.
- **Test.** `a_body_may_leave_as_slowly_as_any_other_that_is_under_way` in `crates/s3/src/uplink.rs`. The trial at 1 Mbit/s, which takes two minutes, then passed twice.
- **What is left.** [slowest-uplink-called-silent](slowest-uplink-called-silent.md).
