# large-batches-fill-spool

Status: fixed

- **Found by** a model, testing other testers' leads.
- **How it showed.** `stdin() | lines() | batches(100000) | ...` ended as `over_limit` with `--spool 16MiB`.
- **Cause.** `batches` has a state only while its list is under 64 KiB, and each step took up to 1 MiB, so it seldom
  ended there. Old input was never let go.
- **Fix.** While its list is longer, it asks for 32 KiB at a time, and the engine cuts a piece of items for it. So a
  step ends just after each batch.
- **Test.** `limits::publishing::stdin_outlasts_the_spool_through_large_batches_and_a_crash`, in
  `crates/cli/tests/runs`.
- **Cost.** More steps for large batches, and their input is digested once more. No format changes. Speed not measured.
