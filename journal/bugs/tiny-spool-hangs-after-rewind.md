# tiny-spool-hangs-after-rewind

Status: fixed
Part: 2
Summary: With a spool of about two pages, a simulated run can hang after a move or a loss. It should finish, or end as `over_limit`.

- **Found by** a model, with the simulator: seed 971076914. 970043160 looked the same, on an earlier build.
- **How it showed.** A command's output waits for credit at the root, while its reader waits for input at an earlier offset.
- **Cause.** A `repeatable` command that runs again is passed on a stretch at a time. Its next stretch may take the whole spool, or end the run as
  `over_limit`, once every reader has the last one (`awaits_stretch`). A remote reader has only what it has confirmed, and a short batch asks for no
  confirmation. Here the stretch ended at 17 and 14 was confirmed, so neither happened. A larger spool hid it.
- **Fix.** A batch that reaches the end of a stretch asks for confirmation. The seed now ends as `over_limit`, and succeeds when it is resumed.
- **Test.** `remade_output_goes_on_when_a_stretch_ends_with_a_short_batch_to_another_engine`, a story, hung without the fix.
