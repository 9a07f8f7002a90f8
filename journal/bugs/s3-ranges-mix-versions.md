# s3-ranges-mix-versions

Status: fixed

Found by a model, testing leads.

**How it showed.** On a store that ignores `If-Match`, an object that was replaced while it was read came out as a
mixture, with exit 0.

**Cause.** Only the length of each range was checked.

**Fix.** Each answer's ETag and whole length are compared with the first.

**Test.** `ranges_of_two_versions_are_not_joined_although_the_store_gives_them`, in
`crates/cli/tests/runs/transfers/objects.rs`.

**Cost.** None.
