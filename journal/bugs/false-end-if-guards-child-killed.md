# false-end-if-guards-child-killed

Status: open
Class: A
Group: 4
Summary: If an engine, its guard and its sweeper get SIGKILL together, a program that has left its command's process group, as under `timeout`, may take half of its input for the whole. Give it `files`, which are whole before it starts.

- **Found by** a model.
- **How it showed.** An engine, its guard and the sweeper are killed together. A program under `timeout` sees a clean end of
  its half input, and publishes that.
- **Likely cause.** crates/os/src/supervise/unix/trees.rs:74. Those three hold the pipe's only writing ends, and the kernel
  kills only the first process group.
- **Elsewhere.** `pipes` (read).
- **Tried.** In a prototype, leaving the pipe's writing end in flight in a socket that the command inherits. `cat` under
  `timeout` then sees no end once every other holder has closed it. But a program that closes inherited descriptors still does,
  and the others wait for ever, so it wasn't built.
- **A fix to try.** let the kernel end the tree where it can, with the guard as first process of a PID namespace. Without
  such rights no fix is possible, since any holder can be killed too.
- **Mind.** in a PID namespace a command's `$$` is no longer the machine's number for it. That breaks pid files, and cases
  that signal a command by it, such as `sh-substitution-sigterm`.
- **Without such rights.** A pipe ends cleanly once all its writers are killed, and any writer can be. A socket would report the cut, but `/dev/stdin` can't open one.
- **Offered.** `files`, which are whole before the command starts.
- **Test.** `checks/open-bugs/tests/false-end-if-guards-child-killed`, which is expected to fail.
