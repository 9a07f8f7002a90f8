# sh-arithmetic-hides-failure

Status: open
Part: 1
Summary: In `sh`, `total=$(( $(wc -l < a) + $(wc -l < b) ))` goes on if `a` is missing, and the wrong sum is saved with exit 0. So does `sums[$(basename a)]=$(sha256sum a)`, with an empty value.

- **Found by** an independent tester of the core and its commands.
- **How it showed.** In `sh`, `total=$(( $(wc -l < a) + $(wc -l < b) ))` goes on if `a` is missing, and the wrong sum is saved
  with exit 0. So does `sums[$(basename a)]=$(sha256sum a)`, with an empty value.
- **Promise.** CMD-1, and "so does each `$(...)` of an assignment but the last" (docs/commands.md).
- **Likely cause.** The scanner (crates/commands/src/script/scan.rs, where `captures` is filled) notes no substitution inside
  arithmetic, and none in an assignment with such a subscript, which bash works out last. 0.3.0 has it too.
- **Test.** checks/open-bugs/tests/sh-arithmetic-hides-failure, which is expected to fail.
