# shared-files-lose-ties

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A generated file and its source have the same time. As `shared` files, with no cache at all, the
source was dated later, and `make` generated it again.

**Cause.** One tree served every command, and a cached one needs its files with no ties.

**Fix.** Cached commands have a tree of their own.

**Test.** `checks/cases/shared-files-lose-ties`.

**Cost.** A stream that both kinds share is laid out twice on an engine.
