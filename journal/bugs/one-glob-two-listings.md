# one-glob-two-listings

Status: fixed

Found by a model, testing sources and sinks.

**How it showed.** Two `read_files` with the very same glob give different files, with exit 0, if one is added or
removed between them: always on S3, and on a disk if their readers differ.

**Cause.** On a disk, the list of matches was kept for each form of file stream. In object storage it wasn't kept at
all.

**Fix.** Both keep a hash of each match's path, by the glob alone.

**Test.** `two_calls_with_one_glob_have_one_listing_whoever_reads_them` and
`two_calls_with_one_glob_have_one_listing_in_object_storage`, in `crates/cli/tests/runs/saving/sources.rs`.

**Cost.** Four more bytes of journal for each match, and a new question to the root at each step of a listing of
objects. Speed not measured.
