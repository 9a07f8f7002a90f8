# s3-resent-part-called-lost

Status: fixed

Found by a model, testing connectors.

**How it showed.** On SeaweedFS, a part that is sent again after a lost answer makes a whole, sound upload count as
"expired or aborted".

**Cause.** Parts were counted while their numbers went up by one, and SeaweedFS lists a repeated part twice.

**Fix.** The set of numbers is taken. A sink also asks about its uploads at its end however young it is, so
`uploads_that_the_store_has_lost_are_made_again` needs no sleep.

**Test.** `a_part_that_is_listed_twice_does_not_hide_the_rest` and
`a_sink_finds_a_lost_upload_itself_however_soon_it_ends`, in `crates/storage/tests/remote/completing.rs`.

**Cost.** One more request for each object of a sink that ends within a second. Speed not measured.
