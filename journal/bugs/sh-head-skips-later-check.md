# sh-head-skips-later-check

Status: fixed

- **Found by** an independent tester of the core and its commands.
- **How it showed.** In `sh`, `{ cat log; grep --quiet PASS log; } | head` fails for a short log without that word, and passes
  for a long one. So it does with `grep PASS log > /dev/null`. With `grep -q` it always fails.
- **Promise.** CMD-1, and "an option that asks for a verdict makes it more than that" (docs/commands.md).
- **Fix.** [The rule for scripts](../rule-scripts.md). Such a stage is no single call of a printer, so it runs to its end.
