# same-label-spoils-cache

Status: fixed

- **Found by** a model, testing others' leads.
- **How it showed.** Of cached items with one label, one was kept, with the logs of all.
- **Cause.** Running commands were watched by their shown name.
- **Fix.** They are watched by engine and id.
- **Test.** `cached_items_with_one_label_keep_their_own_results_and_logs` in
  `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** None.
