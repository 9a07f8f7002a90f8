# shared-treatment-refuses-sound-gate

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** An `after` on a checked command is refused if its result goes through a treatment that another call
  gives the output of an unchecked command.
- **Likely cause.** emit/outcomes.rs joins all calls of a treatment at its ports. (From reading the code.)
- **Tried.** Nothing yet.
- **A fix to try.** Follow each call apart, as coverage.rs does with `Trail`. (Not tried.)
- **Test.** `checks/open-bugs/tests/shared-treatment-refuses-sound-gate`, which is expected to fail.
