# later-step-sees-empty-input

Status: fixed

- **Found by:** a model.
- **How it showed:** If the first of `steps` reads none of the piped input, a later step that does sees an empty one, and the run
  succeeds.
- **Cause.** Only the first step that ran was given `stdin`.
- **Fix.** What a step is fed is kept until it is seen to have read some. If it never does, the next step gets the whole input.
- **Test.** `an_input_goes_whole_to_the_first_step_that_reads_any_of_it`, in `crates/commands`.
- **Cost.** One more descriptor, and up to a pipe's content and a batch in memory. Windows can't tell what was read, so there an
  input passes on only if none of it had come.
