# mask-misses-listed-forms

Status: fixed

**Found by** a model, testing commands.

**How it showed.** Forms that the manual lists as masked are logged whole: a key file's base64 when the file has no last
line end, and a password in HTML with `&apos;` or `&#039;`.

**Cause.** Base64 forms were made only of the value with its last line end, and some HTML escapes were missing.

**Fix.** The trimmed value has forms too. `&apos;`, leading zeros and whole characters' numbers are known, and so are line
ends that are escaped in base64.

**Test.** `mask::tests`, in `crates/commands`.

**Cost.** None known. Speed not measured.
