# resume-refusal-shows-secret

Status: open
Class: A
Group: 6
Summary: If a source's name holds a secret, a `resume` that refuses the run because that file has changed shows the name unmasked.

- **Found by** a model, on 0.5.0 too.
- **Cause.** `take_over` in `crates/cli/src/commands/resume.rs` checks the sources before `Live::start` sets the root's mask.
- **A fix to try.** Recall the secrets' earlier values and call `outward::hide` in `Prepared::open_all`, and pass each refusal through it.
- **Test.** `checks/open-bugs/tests/resume-refusal-shows-secret`.
