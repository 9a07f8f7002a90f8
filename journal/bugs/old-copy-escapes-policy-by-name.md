# old-copy-escapes-policy-by-name

Status: open
Part: 1
Summary: If a bucket's policy closes an object by its own name or ending, and not by its folder, the hidden copy that a run keeps of it is open.

- **Found by:** a model, fixing a related bug.
- **How it showed:** If a bucket's policy closes an object by its own name or ending, and not by its folder, the hidden copy
  that a run keeps of it is open.
- **Cause:** The copy has another key.
- **Fix:** None yet. No other key is sure to fall under the same rules. An unfinished upload would be closed to all, but not
  every store copies into one, and it may expire. A bucket with versions needs no copy.
- **Test:** checks/open-bugs/tests/old-copy-escapes-policy-by-name, which is expected to fail.
- **Cost:** None.
