# split-secret-part-shows

Status: fixed

- **Found by:** a model.
- **How it showed:** A tool wraps its lines in the middle of a password of 14 bytes. Both halves are under 8 bytes, so the log
  shows all of it.
- **Cause:** A part was known only if it had 8 bytes.
- **Fix:** A secret's words are also matched across line ends, indentation and colour codes. Up to 3 bytes before a line end
  show, so that ordinary lines aren't held back.
- **Test:** `checks/cases/split-secret-part-shows`.
- **Cost:** A line that ends in 4 or more of a secret's first bytes waits for the next. Speed not measured.
