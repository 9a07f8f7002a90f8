# csv-finds-no-column

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** With only `Option` fields and an unknown separator, every row is `none`. Seen once.
- **Cause.** The whole heading was one cell, so each optional column was taken for absent.
- **Fix.** If no field is found, and the name of one is among the words of the heading, the run fails and names `separator:`.
- **Test.** `damage::an_unknown_separator_is_not_taken_for_absent_columns`, in `crates/builtins/tests`.
- **Cost.** None.
