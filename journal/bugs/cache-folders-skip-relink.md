# cache-folders-skip-relink

Status: fixed

- **Found by** a model, testing `cache_folders`.
- **How it showed.** A Makefile changes an input that is a link, as with `ln -sf prod config`, or the mode of an input, and notes
  that with a stamp in one of its `cache_folders`. The next run gets the stamp beside the unchanged input, and builds with the
  wrong file or mode, with exit 0.
- **Cause.** A version noted an input as rewritten only if it was a plain file whose bytes differed.
- **Fix.** The kind of every input is compared too, with its mode or target. That takes in links and folders.
- **Test.** `they_start_empty_after_a_command_changed_the_target_kind_or_mode_of_an_input`
  (crates/cli/tests/runs/contract/cache_folders.rs).
- **Cost.** A command that changes an input's mode in every run, as `chmod -R u+w .` can, gets only its `dependency_folders`
  back. One more system call for each input.
