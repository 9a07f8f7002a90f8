# optional-glob-in-braced-folder

Status: fixed

- **Found by** a model, testing the language.
- **How it showed.** An optional glob that found nothing failed if its folder had a name like `Show {1080p, HDR}`.
- **Cause.** The check for `{a,b}` took in the fixed folders.
- **Fix.** Braces in the name of a local folder that exists don't count, in `read_files` and `keep_optional`.
- **Test.** `meanings::globs::an_optional_glob_may_match_nothing_in_a_folder_with_braces_in_its_name`, in
  `crates/cli/tests/runs`.
- **Cost.** None.
