# exited-once-lost-behind-input

Status: fixed

- **Found by** a model, testing what is saved of an exited `once` command when its run is cancelled or fails.
- **How it showed.** A `once` command reads the start of a list that is still coming through `parse_json`, prints a receipt and
  exits with 0. The run is cancelled later, or another step fails. The receipt is lost, and only `--again` carries on.
- **Cause.** The exit was held back until a fallible input had ended, and a run that ends stops what makes that input.
- **Fix.** As the run ends, the command's output is saved with a checkpoint which says that the input hadn't ended. The next root
  reads on from there before the command's readers start, so a bad line in the rest still fails the run.
- **Test.** `checks/cases/exited-once-lost-behind-input`.
- **Cost.** None known.
