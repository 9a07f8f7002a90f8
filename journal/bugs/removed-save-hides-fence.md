# removed-save-hides-fence

Status: fixed
Class: B
Group: 10

- **Found by** a model, with MinIO. A save had no answer, and a successor fenced the root and removed that save. Attempts overlapped by up to 5.8 s, in 4 of 10 runs.
- **Cause.** `Mirror::ownership` found that number free and the one before its own.
- **Fix.** While a save is unanswered, it reads the number after that too, at the same time.
- **Test.** `it_is_also_found_if_that_save_has_been_removed`.
