# key-return-kills-running-deployment

Status: fixed

- **Found by** a model, testing restores of the replicas' database.
- **How it showed.** A restore forgets a group's running deployment and the run queued behind it. If the later `--key` is repeated
  first, the repeat of the earlier one cancels its run in the middle of its `once` command, though nobody gave `--supersede` and
  the later run hasn't begun.
- **Cause.** A run that came back behind a later one of its group was cancelled at once, even if that one was waiting for it.
- **Fix.** It gets a supervisor at once, which lets any root finish. It is cancelled only if it would need a new root.
- **Test.** `a_run_that_its_key_brings_back_behind_a_later_one_keeps_its_root` (crates/cli/tests/service/forgotten.rs).
- **Cost.** None; speed not measured.
