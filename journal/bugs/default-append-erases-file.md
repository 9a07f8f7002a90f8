# default-append-erases-file

Status: fixed

Found by a model, testing others' leads.

**How it showed.** `append` to a file that exists destroys what it held, with no message and exit 0. So does each new
run of the manual's log collector.

**Cause.** `append` staged an empty file to replace any that wasn't its own.

**Fix.** It fails on a file that holds anything, at its start and again at its first commit, unless it has `replace:
true`. Runs of earlier releases replace as before.

**Test.** `append_replaces_what_a_file_holds_only_if_it_is_told_to`, in `crates/cli/tests/runs/saving/sinks.rs`.

**Cost.** A program that is run again over its own `append` needs `replace: true`.
