# sh-wrapper-changes-results

Status: fixed

**Found by** a model, testing commands.

**How it showed.** `sort <(< f)` was empty, a function called `wait` let a failed pipeline pass, and a wrapper's text could
land in a here-document, all with exit 0.

**Cause.** The wrappers called built-ins by names that a script can take, and hid a lone `< file` from bash. The scanner
didn't join a here-document's continued lines, and dropped every quote and backslash of its last line.

**Fix.** The wrappers use `builtin`, `<(< file)` gets a `cat`, and the scanner follows bash in both.

**Test.** Cases in `script::tests::all_else_is_as_in_plain_bash`, in `crates/commands`.

**Cost.** None known. Speed not measured.
