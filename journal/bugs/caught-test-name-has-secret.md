# caught-test-name-has-secret

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A test gets a token in a file, and its name has its parameter, as pytest's do. The report, the events
  and the run's message hide that, but the `message` that a `try` gives has it whole.
- **Likely cause.** test names are masked on the engine with the command's own secrets only
  (crates/commands/src/attempt/reports/mod.rs:60). crates/core/src/execution/command.rs:1023 adds them to the message, of
  which only the log's end goes to the root for masking (line 934).
- **Elsewhere.** default-try-message-secret, whose fix covered only the log's end. By reading, the command's other words are
  open too, such as the name of a program that could not be started.
- **Tried.** Nothing yet.
- **A fix to try.** have the root mask the whole message of a caught command, as it does a built-in's.
- **Test.** `checks/open-bugs/tests/caught-test-name-has-secret`, which is expected to fail.
