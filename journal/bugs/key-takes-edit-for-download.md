# key-takes-edit-for-download

Status: fixed

- **Found by:** a model, testing the fix of `same-key-ignores-new-upload`.
- **How it showed:** An uploaded file is changed or added, and now has the name and the bytes of one of a run's outputs, though
  no download went to its folder. `submit --key` gives the old build, with exit 0.
- **Cause:** The service wasn't told where downloads go, and excused a match below any folder.
- **Fix:** A file is excused at its output's own path, or where the client says that its download goes. A client that is refused
  reads the outputs' names, follows its own links, and asks again.
- **Test:** `checks/cases/key-takes-edit-for-download`.
- **Cost:** Such a repeat must have the same `--download`, and fetches the outputs twice.
