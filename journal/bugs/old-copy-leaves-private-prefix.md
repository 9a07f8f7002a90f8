# old-copy-leaves-private-prefix

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** A bucket's policy lets anybody read `site/`, except `site/private/`. When `write_files` replaces
  `site/private/x`, the old object is copied to `site/`, where anybody can read it. After a failure it stays there.
- **Cause:** The copy was put in the sink's top folder.
- **Fix:** It lies beside its object. `old-copy-escapes-policy-by-name` is left.
- **Test:** `the_copy_of_a_replaced_object_stays_in_that_objects_folder` (crates/storage/tests/remote/proofs.rs).
- **Cost:** A success lists each folder that has a copy.

[The rule for stores](../rule-stores.md) has since replaced that fix and its test.
