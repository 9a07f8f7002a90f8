# shared-place-gives-other-secret

Status: fixed
Class: A
Group: 6

- **Found by** a model, testing [the rule for rights](../rule-rights.md). No release had it.
- **How it showed.** Two of a pipeline's secrets named one file. The operator gave one a file of its own while a run waited, and the
  run's next root gave that new value to both, so a production key went to the staging step. Withdrawing one of the two did nothing.
- **Cause.** A run knows a secret by its place, and `Rights::secret` asked only for the first parameter with that place.
- **Fix.** It asks for each, and refuses the root unless all are still given, with one value.
- **Test.** `parameters_that_shared_a_place_never_get_one_anothers_secret`.
