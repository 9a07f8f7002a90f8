# output-again-repeats-once

Status: fixed
Class: A
Group: 7

- **Found by** a model, every time. It is new in 0.6.0: 0.5.0 stops at the command, and says that it "may have started unrecorded" and "may run only once".
- **Promise.** CMD-8 and SVC-14: a copy starts a `once` command only when a person has said that another time is safe for it. The changelog's upgrade step is "Remove what the original may have saved there, and give the `--again` that the refusal names". `docs/commands.md` does say that `--again` covers every such command under a name, but here the refusal itself chooses a name that is wider than what it asks about.
- **Cause.** `find_unfinished` in `crates/core/src/coordinator/copied_state.rs` names a sink by its outermost label, and `check_copy_may_publish` refuses before any claim is made. `is_allowed_again` in `once.rs` reads the same list for outputs and for commands, so the question about the command is never asked.
- **Fix.** The refusal asks for `--again output:NAME`, which lets no command start.
- **Test.** `checks/cases/output-again-repeats-once`.
