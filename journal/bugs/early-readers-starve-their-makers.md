# early-readers-starve-their-makers

Status: fixed
Part: 2
Summary: After a loss, readers that had started early kept their slots in a named pool, and their input was made again in the one slot left.

Found on 80 engines, with `main_job.flow`, 8,000 builds and 3,200 packs. A host was lost as the last builds ended, and the `each` went
back to item 0. It opened 80 items at once, but 75 packs waited for files on 75 of the 76 engines. So the builds ran on one engine, 3.5 a
second where 270 were possible.

**Cause.** There were three.

1. A reader gave way only while readers had *all* the slots. One slot for the makers prevents a deadlock, and no more.
2. A reader counted as having lost its input only if that was no longer ended, or went back to nothing. Going back part of the way was missed.
3. An `each` that had started its last item claimed no slots for lost ones. With only the first cause mended, the readers took their
   slots back as soon as six builds ended together: 15.7 s in the first story, from 20.2 s.

**Fix.** In a full pool, each reader whose input has gone back gives way to a waiting user that can run and comes before it in the
program. An `each` claims its width while it has lost items to start. As before, a reader gives way only once, and never if it is `once`.

**Test.** The two stories `readers_leave_the_slots_to_the_items_that_make_their_*_input_again`. They allow 7 s for 18 builds of a second
each, on six slots. Before, the first took 19 s, and the second never got that far, since a build that it keeps running had the one slot.
The run on 80 engines wasn't repeated.

**What is left.** A reader keeps its slot if it has given way before, or if its own input didn't go back, as when its `filter` had passed
nothing from the lost item on. With 1 MiB for work, the same program makes its builds again one at a time even beside free slots, so
that has another cause, which wasn't traced.
