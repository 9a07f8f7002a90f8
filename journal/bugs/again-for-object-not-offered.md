# again-for-object-not-offered

Status: open
Class: D
Group: 16
Summary: If a run stops for `--again OBJECT`, only its message names that option. The `again` of `run_finished` lacks it, so the page's Resume can't give it. `resume --again` and `submit --resume ID --again` work.

- **Found by** a model, as a tester, every time. The page's part is from reading.
- **Cause.** `Doubts::check` and `stragglers::check_name` fail with plain text, so `Outcome::again` stays empty.
- **A fix to try.** A kind of `Fault` that carries the name. The page's question then needs words for objects.
- **Test.** `checks/open-bugs/tests/again-for-object-not-offered`.
