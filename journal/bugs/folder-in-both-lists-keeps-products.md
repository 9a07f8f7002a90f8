# folder-in-both-lists-keeps-products

Status: fixed

- **Found by** a model, on real processes. No release had it.
- **How it showed.** With `target` in both `cache_folders` and `dependency_folders`, the product of a removed source was shipped.
- **Fix.** The stricter list decides, however the name is spelt.
- **Test.** `a_folder_that_is_named_in_both_lists_keeps_no_product_of_a_removed_source` in `crates/cli/tests/runs/contract/cache_versions.rs`.
