# upgrade-drops-exclusion

Status: fixed

- **Found by** a model, testing the upgrade from 0.3.0.
- **How it showed.** A run of 0.3.0 excludes `*.key` in `keep`, which then also held for `keep_optional`. 0.4.0 resumes it with
  the new meaning, and saves the key with exit 0.
- **Cause.** The list of changes that refuse a stored run had no entry for 0.4.0.
- **Fix.** It now has exclusions beside both lists, `steps` with an input, and the forms of scripts whose results may differ.
- **Test.** `checks/cases/upgrade-drops-exclusion`.
- **Cost.** Such runs must be finished by 0.3.0. The scripts are judged by their words, so some are refused needlessly.
