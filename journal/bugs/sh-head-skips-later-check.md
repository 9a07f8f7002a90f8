# sh-head-skips-later-check

Status: open
Part: 1
Summary: In `sh`, `{ cat log; grep --quiet PASS log; } | head` fails for a short log without that word, and passes for a long one. So it does with `grep PASS log > /dev/null`. With `grep -q` it always fails.

- **Found by** an independent tester of the core and its commands.
- **How it showed.** In `sh`, `{ cat log; grep --quiet PASS log; } | head` fails for a short log without that word, and passes
  for a long one. So it does with `grep PASS log > /dev/null`. With `grep -q` it always fails.
- **Promise.** CMD-1, and "an option that asks for a verdict makes it more than that" (docs/commands.md).
- **Likely cause.** `only_checks` (crates/commands/src/script/printers.rs) knows a `grep` for a check only by the letter `q`. 0.3.0 has it too.
- **Test.** checks/open-bugs/tests/sh-head-skips-later-check, which is expected to fail.
