# line-of-readers-stalls

Status: fixed

- **Found by** a model.
- **How it showed.** 79 shards read one build of 600 small files. With no fault, the line of readers comes to a standstill:
  all are idle, and wait for chunks that their holder has. It takes a timer of 8 s, which then doubles, to get them going.
- **Cause.** Two circles. An engine had others wait for a chunk that it had only queued, behind its own asks of them. And one
  that asked for a chunk which it had passed was sent to an engine that already waited for it.
- **Fix.** A chunk that is only queued is `Missing`. An engine that asks out of order is served by a peer only if that has
  the bytes, so every wait is on an engine that came to the offset earlier.
- **Test.** `readers_that_ask_in_any_order_never_wait_in_a_circle` (crates/core/src/streams/shelf/lines/tests.rs).
