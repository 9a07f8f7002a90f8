# live-example-misstates-lengths

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** If a feed's picture stops while its sound goes on, examples/live.flow cuts no more segments, and then
  lists one of 9 s as 2 s. Run it from the project's root.
- **Likely cause.** examples/live.flow:19 cuts only at a key frame, and line 46 states 2 s for all.
- **Elsewhere.** a feed's last segment is listed as 2 s even if it has one frame.
- **Tried.** Nothing yet.
- **A fix to try.** have the ingest repeat the last picture, or give the playlist each segment's real length.
- **Test.** `checks/open-bugs/tests/live-example-misstates-lengths`, which is expected to fail.
