# gathered-whole-opens-gate

Status: fixed

- **Found by** an independent trial of [the rule for gates](../rule-gates.md#tried-independently), before any release had that.
- **How it showed.** A `once` deployment ran before a lint had failed, with `let all = [checks, tests]` and `after: all`, with
  `after: if strict { [checks] } else { [] }`, and with `(lint: lint(), test: test())`. So it did behind an `each` with a `live` command in its body.
- **Cause.** Only a name, brackets and a bundle of names kept a result whole. An `each` around a `live` command wasn't waited for at all.
- **Test.** `a_whole_result_stays_whole_when_it_is_gathered_or_chosen` and the two after it (crates/cli/tests/runs/meanings/wholes.rs).
