# added-words-make-script-too-long

Status: fixed
Class: C
Group: 3

- **Found by** a model, comparing scripts with bash and 0.5.0. A script of 2 KB with 70 pipes could not start: "an argument is too long". 0.5.0 ran that, and failed at 100.
- **Cause.** The text was one argument, and each pipe adds about 2 KB to it.
- **Fix.** Text of over 128 KiB is given in pieces. An exported function is still one variable, so it holds about 60 pipes.
- **Test.** `added_words_make_no_script_too_long_to_start`.
