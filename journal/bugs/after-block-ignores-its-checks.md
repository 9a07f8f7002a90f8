# after-block-ignores-its-checks

Status: fixed

- **How it showed.** A `once` deployment was `after:` a block of checks. It ran while that block's lint was still at work, and the
  lint then failed.
- **Fix.** [`after:` waits for the checks in a whole block or call](../rule-gates.md).
- **Test.** `after_waits_for_every_check_in_a_block_or_call`, in `crates/cli/tests/runs/meanings/wholes.rs`.
