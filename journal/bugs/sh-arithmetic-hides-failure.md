# sh-arithmetic-hides-failure

Status: fixed

- **Found by** an independent tester of the core and its commands.
- **How it showed.** In `sh`, `total=$(( $(wc -l < a) + $(wc -l < b) ))` goes on if `a` is missing, and the wrong sum is saved
  with exit 0. So does `sums[$(basename a)]=$(sha256sum a)`, with an empty value.
- **Promise.** CMD-1, and "so does each `$(...)` of an assignment but the last" (docs/commands.md).
- **Fix.** [The rule for scripts](../rule-scripts.md). The compiler refuses the form, and included text has those substitutions wrapped.
