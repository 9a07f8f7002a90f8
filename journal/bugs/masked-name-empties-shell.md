# masked-name-empties-shell

Status: fixed

- **Found by:** a model.
- **How it showed:** A run's secret, here a test database's password, is also in the name of one file. The mask overwrites that
  in the saved archive's header, and so spoils its checksum. `offshoot shell` then lacks that file and all that were packed
  after it.
- **Cause:** The archive was masked as plain bytes, headers included.
- **Fix:** It is masked entry by entry. In a header only the names are, and its checksum is computed afterwards.
- **Test:** `checks/cases/masked-name-empties-shell`.
- **Cost:** None known.
