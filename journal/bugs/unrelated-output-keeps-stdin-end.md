# unrelated-output-keeps-stdin-end

Status: contract

- **How it showed.** The producer of `stdin()` is killed before the root. `resume` refuses the whole input if the run has
  acknowledged anything, started a `once` command or asked for an approval, even one that doesn't rest on that input.
- **Why it stays.** A pipe doesn't say whether its writer finished or was killed. Taking a saved end back gave wrong answers, so
  [it is final](../rule-one-version.md): `resume` refuses a longer input, and says to start a new run.
- **Test.** `a_saved_end_is_final_though_nothing_is_acknowledged`, in `crates/cli/tests/runs/faults/input.rs`.
