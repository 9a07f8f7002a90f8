# exclude-above-bracket-folder-ignored

Status: fixed

- **Found by** a model, testing the fix of [exclude-star-matches-above-source](exclude-star-matches-above-source.md), which caused half of it.
- **How it showed.** `Show [2020]/**/*.key` left nothing out of `Show [2020]/public/**`. With an absolute path it was refused.
- **Cause.** A part that spells a folder wasn't taken for a name. And the refusal came before the exclusion was read from above.
- **Fix.** Both are put right. An exclusion that leads elsewhere is still refused.
- **Test.** `an_exclusion_from_above_the_source_applies_however_that_is_spelt`, in `crates/cli/tests/runs/meanings/globs.rs`.
- **Cost.** None known. Speed not measured.
