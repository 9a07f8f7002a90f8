# kept-link-loses-content

Status: fixed

- **Found by** a model.
- **How it showed.** A command gives its result as a link to a file that it made elsewhere in its own folders. Only the link is
  kept, and the file is removed with the attempt. The run succeeds, and replaces the last good output with a link that leads
  nowhere.
- **Cause.** Nothing asked whether a link's target was kept too.
- **Fix.** Each kept or emitted link is followed within the attempt's folders. One that leads through or to something that the
  command made, and that isn't kept, fails the step. Inputs are told by their times of change.
- **Test.** `a_kept_link_to_a_result_that_is_not_kept_fails_the_command`, in `crates/commands`.
- **Cost.** A command with input files, whose files or reports are read, waits for one tick of the disk's clock before it starts.
  Not measured.
