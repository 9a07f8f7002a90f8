# continued-result-drops-first-line

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** If a block's result is split over two lines, as `paid` and then `-refund` or as two strings, the first
  line is dropped, with exit 0.
- **Likely cause.** check/control.rs lints only an unused line that looks like a continuation. Here the continuation is the
  result, and the line above is unused. (From reading the code.)
- **Tried.** Nothing yet.
- **A fix to try.** Also refuse a possible continuation that follows a statement which only computes. (Not tried.)
- **Test.** `checks/open-bugs/tests/continued-result-drops-first-line`, which is expected to fail.
