# cache-drop-leaves-other-hosts

Status: open
Class: A
Group: 15
Summary: After `cache drop`, other hosts keep their copies of the dropped content until they next use that cache. Start a run on that host, or wipe its scratch folder.

- **How it showed.** After `cache drop`, other hosts keep their copies of the dropped content until their own limits remove them.
- **Why it stays.** `drop` has no way to a host, and a host may be off. Registries and CDNs purge on contact or by age too.
- **What is offered.** `drop` raises a number, at which each host removes its copies when it next uses that cache. See
  [the rule for caches](../rule-caches.md).
- **Test.** `another_host_removes_its_copies_when_it_next_uses_the_cache_after_a_drop`, in
  `crates/cli/tests/runs/contract/cache_versions.rs`.
- **Opened again** by a model that reviewed the limits: no fix had been shown to be impossible.
- **Test of the bug.** `checks/open-bugs/tests/cache-drop-leaves-other-hosts`, which is expected to fail.
