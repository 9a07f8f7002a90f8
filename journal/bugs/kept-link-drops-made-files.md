# kept-link-drops-made-files

Status: fixed
Class: A
Group: 4

- **Found by** a model.
- **How it showed.** A command put its result in an input folder, and kept only a link to that. The run saved the link, with exit 0.
- **Cause.** A folder counted as an input by its own time of birth.
- **Fix.** It counts only if all below it does. Each folder is walked once for all the links to it.
- **Cost.** That walk. A link to an input folder in which a tool has left a file, such as `__pycache__`, now fails the step.
- **Test.** `a_kept_link_may_lead_to_an_input_folder_only_if_all_in_it_is_input`, in `crates/commands/tests/commands/wholeness.rs`.
