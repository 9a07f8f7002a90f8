# followed-success-ends-on-old-failure

Status: fixed
Class: A
Group: 2

- **Found by** a model.
- **How it showed.** For a run that had failed, been resumed and succeeded, the last line of `submit --run` was "The run ended as `failed`".
- **Cause.** It prints the run's whole `stderr`, which has every root's ending, and a success adds no line.
- **Fix.** When it follows a run that it hasn't just submitted, it ends by saying that the run has succeeded.
- **Test.** The case of this name.
