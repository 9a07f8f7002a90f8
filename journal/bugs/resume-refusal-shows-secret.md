# resume-refusal-shows-secret

Status: fixed
Class: A
Group: 6

- **Found by** a model, on 0.5.0 too.
- **Cause.** `take_over` in `crates/cli/src/commands/resume.rs` checks the sources before `Live::start` sets the root's mask.
- **Fix.** A refusal that comes from the run's records is masked with the secrets and their earlier values. If those can't be recalled, it is withheld.
- **Test.** `checks/cases/resume-refusal-shows-secret`.
