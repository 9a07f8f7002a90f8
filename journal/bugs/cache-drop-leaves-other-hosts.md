# cache-drop-leaves-other-hosts

Status: open
Part: 1

**Found by** a model, fixing `cache-drop-leaves-content`.

**How it showed.** After `cache drop`, other hosts keep their copies of the dropped content until their own limits
remove them.

**Cause.** Nothing lists the hosts that have copies, and `drop` can't reach them.

**Fix.** None yet.

**Test.** `checks/open-bugs/tests/cache-drop-leaves-other-hosts`.
