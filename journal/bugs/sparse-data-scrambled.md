# sparse-data-scrambled

Status: fixed

Found by a model, testing plain use.

**How it showed.** The `data` of a sparse file that went between engines by reference had its bytes in the wrong places,
with exit 0.

**Cause.** The core passed several references on in a row without asking the treatment what it wanted next. After a
range that ended at a hole, the next range was passed on in place of the hole's zeros.

**Fix.** Skimming stops as soon as `wants()` changes, for every treatment.

**Test.** `the_data_of_a_sparse_file_has_its_holes_in_place`, in `crates/cli/tests/runs/transfers/references.rs`.

**Cost.** None.
