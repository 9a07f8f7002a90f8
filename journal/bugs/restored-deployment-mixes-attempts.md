# restored-deployment-mixes-attempts

Status: fixed
Class: A
Group: 7

- **Found by** a model, in a service whose data folder was restored under load: the refusal named only one of a program's four sinks. The script shows it every time. 0.5.0 mixes them too. It is what the fix of `restored-state-mixes-attempts` left: without the `once` line, the same `resume` is refused.
- **Promise.** CORE-2, and `docs/storage.md`: a copy "saves an unfinished output that rests on an unfinished command only with `--again`, unless that is `repeatable`". The changelog: it "no longer saves a new attempt's output beside the original's unasked".
- **Cause.** `publishes_attempts` in `crates/core/src/coordinator/copied_state.rs` asks whether a sink reads a `nondeterministic` wire. A command that feeds a `once` command is stored (`push_stored`, and `varies` in `crates/core/src/plan/specialise.rs`), so the wires behind its store count as deterministic. That holds for one state, but a copy from before the store runs the command again. If another sink is named, the refusal leaves these out, so their old outputs aren't removed either.
- **Fix.** A sink also counts if it reads what the root stores of a command, where more than one sink is unfinished.
- **Test.** `checks/cases/restored-deployment-mixes-attempts`.
