# key-refuses-linked-download

Status: fixed

- **Found by:** a model, testing the fix of `same-key-ignores-new-upload`.
- **How it showed:** The very same `submit --key --download` is refused as "another upload", if the first download went through
  a link into an uploaded folder. It is new in 0.4.0. The same command without `--upload` still gives the run.
- **Cause:** The service knew a download only by its path.
- **Fix:** That of [key-takes-edit-for-download](key-takes-edit-for-download.md). For a late repeat, see
  `late-key-refuses-replaced-upload`.
- **Test:** `checks/cases/key-refuses-linked-download`.
- **Cost:** None beyond that fix's.
