# wide-storm-costs-root-cpu

Status: open
Class: C
Group: 9
Summary: With little memory, a very wide `each` costs the root several times the processor time of a narrow one, and may reach its `--timeout`.

- **Found by** a model.
- **How it shows.** At `--memory 64MiB`, 300 files of 2 MB through `cat` on engines that arrive together cost the root 6 s at width 30, and 47 s at 300.
- **Cause.** It isn't the scheduler. The profile is flat, and led by `Streams::serve`, `retained_from`, `check_readers` and searches of a
  buffer. That suggests very small windows, and work for each piece that grows with a stream's readers.
- **Test.** None yet.
- **Tried.** With [the spool's streams indexed](../kept-for-each-item.md) it still shows: 9 s at width 30, and 37 and 50 s at 300. Its 600 streams get 7 KB each, so the cure is to give a few whole windows while the rest wait.
