# sh-eval-secret-in-argv

Status: fixed

**Found by** a model, testing commands.

**How it showed.** `eval "$SECRET"` in `sh` starts `offshoot script eval <the secret>`, whose command line every user of the
machine can read.

**Cause.** The helper that wraps included text got the words as arguments.

**Fix.** It gets them on its input, from the built-in `printf`.

**Test.** `attempts::scripts::included_text_is_on_no_command_line`, in `crates/cli/tests/runs`. It includes a text that no
command line could hold.

**Cost.** One more `fork` for each text that is wrapped. Speed not measured.
