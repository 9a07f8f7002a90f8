# pod-template-typo-ignored

Status: fixed

- **Found by** a model, testing 0.4.0.
- **How it showed.** A misspelt field of `--pod-template` was dropped with no word.
- **Fix.** The API server validates strictly. See [the rule for stores](../rule-stores.md).
- **Test.** `a_misspelt_field_of_the_template_is_refused_by_its_name` (crates/orchestrator/tests/orchestrator/kubernetes.rs).
