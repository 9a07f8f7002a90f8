# tiny-spool-hangs-after-rewind

Status: open
Part: 2
Summary: With a spool of about two pages, a simulated run can hang after a move or a loss. It should finish, or end as `over_limit`.

- **Found by** a model, with the simulator: seed 971076914. 970043160 looked the same, on an earlier build.
- **How it showed.** A command's output waits for credit at the root, while its reader waits for input at an earlier offset.
- **Cause.** Not found.
- **Test.** None yet.
