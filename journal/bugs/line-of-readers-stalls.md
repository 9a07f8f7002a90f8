# line-of-readers-stalls

Status: fixed

- **Found by** a model.
- **How it showed.** 79 shards read one build of 600 small files. With no fault, the line of readers comes to a standstill:
  all are idle, and wait for chunks that their holder has. It takes a timer of 8 s, which then doubles, to get them going.
- **Cause.** Readers waited for one another in three ways. One had others wait for a chunk that it had only queued. One that asked
  for a chunk which it had passed was sent to an engine that already waited for it. And a holder that answered only with redirects
  counted as silent, so readers took detours to one another, and waited there.
- **Wrong guess.** With the first two mended, the case still stood still for 8 to 18 s in three runs of three. A log of who waited
  for whom showed a circle of three on one chunk.
- **Fix.** A chunk that is only queued is `Missing`. An ask that is out of order, or on a detour, is served only from bytes at
  hand. So every wait is on an engine that came to the offset earlier. A redirect counts as an answer. `COMING_MAX` stays for an
  engine that leaves a line and returns.
- **Test.** `readers_that_ask_in_any_order_never_wait_in_a_circle` (crates/core/src/streams/shelf/lines/tests.rs).
