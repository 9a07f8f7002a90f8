# overlap-poisons-cache-folders

Status: fixed

Found by a model. Two runs of a CMake step overlapped, and the second saved a `CMakeCache.txt` with its own path. Every later run got
that at the first path, failed, and so saved nothing better. It fell with [overlap-tests-other-commit](overlap-tests-other-commit.md),
whose cause, fix and test it shares.
