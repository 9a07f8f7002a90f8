# reuse-ignores-new-dependency

Status: fixed

- **Found by** a model, testing the language and the cache. `7c2986b` has it too.
- **How it showed.** A job ran too early, since its list lacked a dependency. With that added, `--reuse` still took its old result.
- **Cause.** Equal wiring was taken to mean equal waiting. But data says which items an item waits for, and an `if` or a `take`
  says how much of a command an `after:` waits for.
- **Fix.** A command's identity has the names that its items wait for. And where any built-in, `if` or `each` stands between two
  commands, the first must have ended before the noted attempt at the second started.
- **Test.** `a_result_from_before_the_data_made_it_wait_is_not_reused`, in `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** A command that waits for only the start of another's output runs again. So may one whose treatment is called twice at
  once, or whose start the root heard of before the other's end. A hand-off's start has one more field. Speed not measured.
