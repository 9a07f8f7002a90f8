# two-runs-one-link

Status: fixed

Found by a model, testing state.

**How it showed.** A run doesn't notice that another has replaced a symbolic link of its own. Both exit 0, and the
folder has one run's link with the other's checksum.

**Cause.** "No label" was taken for "not replaced", and a link has none.

**Fix.** The folder's label of [touched-link-diverges](touched-link-diverges.md) says when another run last put a link
there. A link that isn't the noted one, in such a folder, is a rival's. Other programs may still turn a link.

**Test.** `a_run_notices_that_another_has_replaced_its_link`, in `crates/cli/tests/runs/saving/links.rs`.

**Cost.** As there.
