# event-masks-name-for-again

Status: fixed
Class: C
Group: 6

- **Found by** a model, reading [the root's mask](../rule-rights.md). No release had it.
- **Cause.** `again` in `run_finished` wasn't among the fields of names. With 8 bytes of a secret in a step's name, as in
  `deploy_production`, it named no step.
- **Fix.** It is among them.
- **Test.** `every_text_is_masked_but_names_and_the_words_of_the_format`.
