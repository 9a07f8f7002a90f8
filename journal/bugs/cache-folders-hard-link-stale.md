# cache-folders-hard-link-stale

Status: fixed

**Found by** a model, testing commands.

**How it showed.** With `cache_folders`, a changed input that is a hard link to an unchanged one gets that one's old time,
so `make` ships the old build.

**Cause.** Each name was dated in turn, so the last name of a file won.

**Fix.** All names of a file get the latest of their times.

**Test.** `attempts::lasting::a_changed_input_is_new_though_it_is_a_hard_link_to_an_unchanged_one`, in
`crates/cli/tests/runs`.

**Cost.** None known. Speed not measured.
