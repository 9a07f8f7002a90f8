# signalled-resume-exits-2

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** SIGTERM to a `resume` whose store is paused gives 2, not 130. Seen 3 of 4 times.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
