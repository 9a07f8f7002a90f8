# sh-cuts-writer-as-printer

Status: fixed

- **Found by** a model, testing the rules of `sh`.
- **How it showed.** `tar -c -vf out.tar dir | head` and `gzip -v * 2>&1 | head` are taken for stages that only print. They die of
  SIGPIPE halfway through their files, and the cut archive is saved with exit 0, where `bash -o pipefail` fails.
- **Cause.** The list of commands that only print overlooked the words that make them write files.
- **Fix.** `tar`, the compressors, `dd`, `sort`, `shuf`, `uniq`, `xxd` and `sed` are judged by their options and operands.
- **Test.** `a_program_that_is_told_to_write_a_file_or_to_judge_is_no_printer`, in `crates/commands/src/script/tests.rs`.
- **Cost.** None.

[The rule for scripts](../rule-scripts.md) has since replaced that fix and its test.
