# sh-variable-hides-writer

Status: fixed

- **Found by** an independent tester of the core and its commands.
- **How it showed.** In `sh`, `awk "$program" data | head` and `find d "${actions[@]}" | head` count as stages that only print,
  whatever the variable holds. They die halfway through writing or deleting files, with exit 0, where `bash -o pipefail` fails.
- **Promise.** CMD-1, and "a stage that may do more than print runs to its end" (docs/commands.md).
- **Fix.** [The rule for scripts](../rule-scripts.md). No argument is judged any more: these stages run to their end.
