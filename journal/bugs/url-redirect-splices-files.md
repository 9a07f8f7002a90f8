# url-redirect-splices-files

Status: fixed

Found by a model, testing connectors.

**How it showed.** A download broke, its link had meanwhile moved to another file with the same ETag and length, and the
output had half of each.

**Cause.** The range request followed the redirect anew, though an ETag only tells apart the versions of one URL.

**Fix.** A range is asked of the URL that gave the first answer, and is refused if it comes from anywhere else. The
download then starts again and compares. Between steps, redirected content is compared as in
[url-two-versions](url-two-versions.md).

**Test.** `a_broken_download_carries_on_where_it_was_first_redirected`, in `crates/cli/tests/runs/transfers/urls.rs`.

**Cost.** A redirected download that is moved or resumed reads from the start again.
