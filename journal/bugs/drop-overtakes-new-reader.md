# drop-overtakes-new-reader

Status: fixed
Class: C
Group: 12

- **Found by** a model. `endless::in_its_folder` failed about 1 time in 25 with 12 copies at once: a request for the events broke off.
- **Cause,** by reading. The root moved a file's start and made the hole in one go, so a request that had just read the old start found zeros there. An answer that can't go on breaks off on purpose, since clients count offsets.
- **Fix.** The start moves by quarters of the limit, and the hole is one step behind it. The most that is kept stays the same. A reader who falls a quarter of the limit behind the start is still cut off.
- **Test.** `a_reader_that_began_just_before_a_drop_finds_its_start` in `root/rolling.rs`. The test above then passed 300 times of 300.
