# slow-daemon-cuts-output

Status: open
Part: 1
Summary: A process that has left its command's session, and prints to `stdout` or pauses over a second before it writes a kept file, is killed, and the short output is saved.

- **Found by** a model, as what remains of [daemon-cuts-kept-file](daemon-cuts-kept-file.md).
- **How it showed.** A process that has left its command's session, and prints to `stdout` or pauses over a second before it
  writes a kept file, is killed, and the short output is saved.
- **Cause.** Nothing tells what a process has yet to write.
- **Tried.** Failing for every daemon would fail each build that starts a compiler's server.
- **Test.** `checks/open-bugs/tests/slow-daemon-cuts-output`, which is expected to fail.
- **Cost.** None.
