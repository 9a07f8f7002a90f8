# url-unchanged-called-changed

Status: fixed

Found by a model, testing connectors.

**How it showed.** A URL with no ETag "had changed" if its first answer had a length and its second was chunked.

**Cause.** The length was part of the one value that the root kept.

**Fix.** The length has a key of its own. A range that comes without its ETag is no longer called a change: the download
starts again and compares.

**Test.** `one_content_is_the_same_however_it_is_cut_or_framed`, in `crates/cli/tests/runs/transfers/urls.rs`.

**Cost.** None.
