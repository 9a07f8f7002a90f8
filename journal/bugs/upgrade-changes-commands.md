# upgrade-changes-commands

Status: fixed

- **Found by** a model, testing upgrades.
- **How it showed.** A run that 7c2986b began got the stricter `sh` and the null device on `resume`, so it could never
  finish, or mixed two meanings.
- **Cause.** Only the first release's runs were told apart.
- **Fix.** An earlier run's commands get the empty pipe, and its scripts that release's rules for 141, 143, late readers and
  included text. Its `shared` folders still get their true modes.
- **Test.** `starting::a_run_that_the_second_release_began_keeps_its_shell_and_its_empty_pipe`, in `crates/commands/tests`.
- **Cost.** Such a run keeps the faults of those rules.
