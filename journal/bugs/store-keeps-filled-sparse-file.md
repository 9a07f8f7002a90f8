# store-keeps-filled-sparse-file

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A command writes into a sparse file among its `files`, such as a blank disk image. The filled file
goes back into the host's store, which counts it as the 4 KiB that it came with, and so passes its limit by any amount.

**Cause.** A tree was filed under the size in its listing.

**Fix.** A file that may have been changed counts with its holes.

**Test.** `checks/cases/store-keeps-filled-sparse-file`.

**Cost.** None known.
