# library-sees-wrong-pipestatus

Status: fixed
Class: A
Group: 3

- **Found by** a model, comparing scripts with bash and 0.5.0. The first command of a sourced file saw only `$?` in `PIPESTATUS`, as in 0.5.0. And since the relays, a function saw those in it if it came from `BASH_ENV`, or had `$(a | b)` earlier in the same command.
- **Cause.** The loader put back only `$?`. A pipeline in a substitution counted as the function's own.
- **Fix.** The loader replays every status. Such a function is refused unless the script names `PIPESTATUS`, and `BASH_ENV` in `env` counts as naming it. What is left is `unseen-reader-gets-wrong-pipestatus`.
- **Test.** `a_sourced_file_starts_with_its_callers_pipestatus` and `a_library_never_sees_a_relay_in_pipestatus`.
