# line-of-readers-stalls

Status: open
Part: 2
Summary: 79 shards read one build of 600 small files. With no fault, the line of readers comes to a standstill: all are idle, and wait for chunks that their holder has. It takes a timer of 8 s, which then doubles, to get them going.

- **Found by** a model.
- **How it showed.** 79 shards read one build of 600 small files. With no fault, the line of readers comes to a standstill:
  all are idle, and wait for chunks that their holder has. It takes a timer of 8 s, which then doubles, to get them going.
- **Likely cause.** readers seem to wait for one another in a circle. A reader that overtakes is put behind whichever engine
  asked last (crates/core/src/streams/shelf/lines.rs:176,210), and the redirects that it has already had stay in force. An
  engine accepts an ask for a chunk that it has only `Queued` (shelf/serving.rs:113), and keeps saying `Coming`. It can't
  start that fetch while its own asks, made of the other, fill its share of memory (shelf/fetching.rs:158-163). Only
  `COMING_MAX` ends that (fetching.rs:16,304). It is 8 s, or 64 s in a long line, and doubles with each doubt, up to 512 s.
- **Elsewhere.** `shared` inputs, and the files of a linked item with many followers, use the same lines.
- **Tried.** Nothing yet.
- **A fix to try.** make a `Queued` chunk urgent when another engine asks for it, and let it start beyond the share. Or
  answer `Missing`, so that the asker goes to the holder. Say `Coming` only while bytes are arriving.
- **Test.** `checks/open-bugs/tests/line-of-readers-stalls`, which is expected to fail.
