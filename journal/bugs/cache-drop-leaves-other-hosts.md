# cache-drop-leaves-other-hosts

Status: open
Part: 1
Summary: After `cache drop`, other hosts keep their copies of the dropped content until their own limits

**Found by** a model, fixing `cache-drop-leaves-content`.

**How it showed.** After `cache drop`, other hosts keep their copies of the dropped content until their own limits
remove them.

**Cause.** Nothing lists the hosts that have copies, and `drop` can't reach them.

**Tried.** Only on paper. No fix is whole: `drop` has no way to a host, and a host may be off. Engines could remove the copies
when they next serve that cache, but that leaves every host that doesn't.

**Test.** `checks/open-bugs/tests/cache-drop-leaves-other-hosts`.
