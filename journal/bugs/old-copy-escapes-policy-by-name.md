# old-copy-escapes-policy-by-name

Status: fixed

- **Found by:** a model, fixing a related bug.
- **How it showed:** If a bucket's policy closes an object by its own name or ending, and not by its folder, the hidden copy
  that a run keeps of it is open.
- **Cause:** The copy has another key.
- **Fix.** The copy is in the run's state. See [the rule for stores](../rule-stores.md).
- **Test.** `checks/cases/old-copy-escapes-policy-by-name`.
