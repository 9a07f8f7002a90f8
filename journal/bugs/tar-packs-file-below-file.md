# tar-packs-file-below-file

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** `tar()` packs both a file `x` and `x/y`, with exit 0. Seen once.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
