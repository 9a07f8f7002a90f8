# submodule-left-empty

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** read_git gives an empty folder and exit 0 for submodules that a clone fills or refuses: one whose path has
  a stale section before its own, is not UTF-8, or has no URL.
- **Cause:** Every mishap in reading `.gitmodules` counted as no submodule.
- **Fix:** Paths are compared as bytes, the last section counts, and one with no URL is refused.
- **Test:** checks/cases/submodule-left-empty.
- **Cost:** Not measured.
