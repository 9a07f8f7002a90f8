# s3-bracket-name-is-wildcard

Status: fixed

Found by a model, testing connectors.

**How it showed.** On S3, `report[1].pdf` also matched `report1.pdf`, and `exclude: ["[id].js"]` dropped `i.js`, with
exit 0. Some exclusions below a folder with brackets were ignored.

**Cause.** Keys were matched one by one, with no knowledge of their neighbours. An exclusion was escaped only if it was
spelt just as the glob was.

**Fix.** Where a part without `*` could be either a name or a wildcard, the store is asked whether that name exists in
that folder. An exclusion that starts with the glob's fixed folders has them escaped. Runs that an older release began
match as before.

**Test.** `a_name_that_exists_beats_a_wildcard_in_a_store_too`, in `crates/cli/tests/runs/transfers/objects.rs`.

**Cost.** Up to two requests for each such part and folder.
