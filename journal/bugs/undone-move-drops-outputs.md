# undone-move-drops-outputs

Status: open
Part: 1
Summary: A failed run moves to replicas, and succeeds there. The operator goes back by putting the earlier `queue.db` in its place. `submit --resume --download` then exits with 0, but lacks the outputs and `stdout` that came after the move.

- **Found by** an independent tester of the operator's tools.
- **How it showed.** A failed run moves to replicas, and succeeds there. The operator goes back by putting the earlier `queue.db` in its place. `submit --resume --download` then exits with 0, but lacks the outputs and `stdout` that came after the move.
- **Promise.** A download fails for a file that a restore lacks, and a restore that is older than a success gives 409 (docs/service.md, SVC-10, SVC-14).
- **Likely cause.** The moved run's root notes its success in `runs/ID/state`, beside the stale journal from before the move. `resume` then says that the run has already succeeded, and `shows_success` in crates/service/src/queue/mod.rs trusts the ending there. 0.3.0 was not tried.
- **Test.** checks/open-bugs/tests/undone-move-drops-outputs, which is expected to fail.
