# sh-variable-hides-writer

Status: open
Part: 1
Summary: In `sh`, `awk "$program" data | head` and `find d "${actions[@]}" | head` count as stages that only print, whatever the variable holds. They die halfway through writing or deleting files, with exit 0, where `bash -o pipefail` fails.

- **Found by** an independent tester of the core and its commands.
- **How it showed.** In `sh`, `awk "$program" data | head` and `find d "${actions[@]}" | head` count as stages that only print,
  whatever the variable holds. They die halfway through writing or deleting files, with exit 0, where `bash -o pipefail` fails.
- **Promise.** CMD-1, and "a stage that may do more than print runs to its end" (docs/commands.md).
- **Likely cause.** `only_prints` (crates/commands/src/script/printers.rs) judges the words as they are written, and doesn't
  count an expansion as doubt. 0.3.0 has it too.
- **Test.** checks/open-bugs/tests/sh-variable-hides-writer, which is expected to fail.
