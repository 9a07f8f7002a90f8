# sh-unwrapped-text-hides-failure

Status: open

- **Found by** a model, as what remains after the fix of
  [sh-bash-source-mention-unwatched](sh-bash-source-mention-unwatched.md).
- **How it showed.** In `sh`, a failed `<(...)` is ignored, as in plain bash, in text that can't be wrapped. That
  includes a file that is sourced by one which uses `BASH_SOURCE` and has no substitution of its own.
- **Cause.** Only wrapped text hands what it includes to the wrapper, and wrapped text isn't read under its file's name.
- **Tried.** Wrapping the outer file too gives the inner one a descriptor's path in `${BASH_SOURCE[1]}`, where libraries
  look for their caller's folder. A function in place of `source` makes `declare` local. Neither is safer than bash's
  own meaning, which the manual states.
- **Test.** `checks/open-bugs/tests/sh-unwrapped-text-hides-failure`, which is expected to fail.
- **Cost.** None.
