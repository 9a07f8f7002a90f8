# exclude-star-matches-above-source

Status: fixed

- **Found by** a model, testing the fix of [exclude-matches-above-source](exclude-matches-above-source.md).
- **How it showed.** `*/**/build/**/*.js` left out every `.js` of a project below a folder called `build`.
- **Cause.** That fix looked only at an exclusion's first part.
- **Fix.** It applies if `**` comes before any name.
- **Test.** `an_exclusion_that_names_no_folder_before_its_stars_does_not_match_above_the_source`, in `crates/cli/tests/runs/meanings/globs.rs`.
- **Cost.** None known.
