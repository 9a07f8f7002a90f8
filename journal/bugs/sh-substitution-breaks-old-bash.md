# sh-substitution-breaks-old-bash

Status: fixed

- **Found by** a model, running the tests of scripts with other releases of bash.
- **How it showed.** With bash 4.4, any `<(...)` or `>(...)` in an `sh` was a syntax error.
- **Cause.** The wrapper had a `case`, and that release ends a substitution at the `)` of its pattern.
- **Fix.** The pattern has an opening parenthesis too.
- **Test.** `script::tests::the_parentheses_of_wrappers_are_balanced`, in `crates/commands`. The tests of
  `attempts::scripts` were also run by hand with bash 4.4.18.
- **Cost.** None.
