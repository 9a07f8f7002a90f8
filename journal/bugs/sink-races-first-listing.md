# sink-races-first-listing

Status: fixed

- **Found by:** a model.
- **How it showed:** A sink puts an excluded file into an empty folder of a glob. Whether the glob gives that folder depends on
  which of them is first, so one program and input give two outputs.
- **Cause:** A folder stayed empty only if a listing had already seen it so.
- **Fix:** A sink records whether a folder was empty before it first writes there, and globs go by that.
- **Test:** `checks/cases/sink-races-first-listing`.
- **Cost:** An entry in the ledger for each folder that is written in. Speed not measured.
