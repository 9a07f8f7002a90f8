# keep-exclusion-crosses-lists

Status: fixed

- **Found by** a model.
- **How it showed.** An exclusion in `keep` also drops a file that `keep_optional` asks for by name, and one in `keep_optional`
  drops files of `keep`. The run succeeds without them.
- **Cause.** The two lists were joined into one.
- **Fix.** A glob can have several lists, and an exclusion holds only in its own.
- **Test.** `an_exclusion_holds_only_in_its_own_list`, in `crates/commands`.
- **Cost.** An exclusion that was meant for both lists must be in both.
