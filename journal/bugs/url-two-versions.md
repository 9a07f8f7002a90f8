# url-two-versions

Status: fixed

Found by a model, testing connectors.

**How it showed.** Two steps got different versions of one URL, with exit 0, if one of them didn't read to the end.

**Cause.** Content was compared only at the end of a download.

**Fix.** Unless a strong ETag from the URL itself vouches for them, bytes are given in stretches. The first step to
reach an offset tells the root the length and hash of what it has from there. Others read that much and compare it
before they give any of it. Fixed offsets would have held a slow or endless answer back.

**Test.** `a_step_that_reads_only_the_start_has_the_version_of_the_others`, in
`crates/cli/tests/runs/transfers/urls.rs`.

**Cost.** Such a download is hashed, is up to 100 ms late, and makes a journal entry and a question to the root for each
stretch of up to 512 KiB. Speed not measured.
