# log-text-ends-run

Status: fixed

- **Found by** a model.
- **How it showed.** A failing test only mentioned `No space left on device`. The run blamed the disk, and killed its other jobs in spite of `--keep-going`.
- **Fix.** [The rule for how a command ends](../rule-command-ends.md). Logs aren't searched.
- **Test.** `the_words_of_a_log_decide_nothing`.
