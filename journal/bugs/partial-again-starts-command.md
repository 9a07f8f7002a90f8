# partial-again-starts-command

Status: open

- **Found by** a model, as what remains after the fix of [again-goes-in-circles](again-goes-in-circles.md).
- **How it shows.** `resume` with only some of the `--again` names that it needs can start one `once` command and then stop it.
  It has no test yet.
- **Tried.** Nothing beyond that fix.
