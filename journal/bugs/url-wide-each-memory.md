# url-wide-each-memory

Status: fixed

Found by a model, testing connectors.

**How it showed.** 200 downloads side by side took 190 MiB of `--memory 64MiB`.

**Cause.** An open answer declared no memory.

**Fix.** A download asks for 2 MiB before it connects, and holds that or its length.

**Test.** `a_wide_each_of_downloads_keeps_to_its_memory`, in `crates/cli/tests/runs/transfers/urls.rs`.

**Cost.** Fewer downloads run at once than a large `width` allows. Speed not measured.
