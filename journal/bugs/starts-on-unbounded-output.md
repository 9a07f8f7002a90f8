# starts-on-unbounded-output

Status: open

- **Found by:** a model, as what the fix of [starts-on-output-taken-back](starts-on-output-taken-back.md) leaves.
- **How it shows:** A caught command takes its output back when its input fails, and an `each` or `if` has started commands on it.
  That takes an input from `stdin()`, a `live` command or one with `check: false`, or more output than half of the spool.
  Their results are dropped, and a `once` command is never among them.
- **Cause:** Whether the output stands is known only at the end of the command's input.
- **Tried:** Withholding it, as the fix does for other inputs, can't work here. `try { stdin() | gunzip() | exec(...) } | each(...)`
  would never start a command on an endless input, and until the input ends nothing tells it from one that fails later. Output
  that doesn't fit has nowhere to wait, and ending the run as `over_limit` would refuse one that works.
