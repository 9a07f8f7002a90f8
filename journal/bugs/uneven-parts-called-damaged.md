# uneven-parts-called-damaged

Status: fixed
Class: B
Group: 16

- **Found by** a model, as a tester of the fix of [ranged-reads-go-unchecked](ranged-reads-go-unchecked.md). It showed every time on MinIO, and was never released.
- **How it showed.** Over `http://`, a sound object with parts of 6, 5, 7 and 1 MiB was called damaged, in every run.
- **Cause.** Only the first and last parts were measured. If those fitted the object's length, the others were taken to be like the first.
- **Fix.** Every part is measured, and an object with uneven ones is fetched twice. The ranges of a tree's object share one measuring.
- **Cost.** A `HEAD` for each part in place of two in all, 32 at once, before the first byte is given. 1,000 MiB in 200 parts on loopback took 3.3 to 4.1 s, from 3.4 to 4.5 s (development builds, a busy machine).
- **Test.** `checks/cases/ranged-reads-go-unchecked`.
