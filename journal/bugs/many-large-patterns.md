# many-large-patterns

Status: fixed
Class: B
Group: 9

- **Found by** a model. 200 items that each filtered 200 numbers by a pattern of their own, `"^\\w\{5\}{pad(n, 3)}$"`, hadn't ended after 55 s, and `status` got no answer.
- **Cause.** Not the lack of room that was guessed. Only a literal or a variable counted as a known pattern, so one that was put together was compiled for every call: 40,000 times, on the engine's own thread.
- **Fix.** A pattern that doesn't depend on the lambda's parameters is worked out and compiled once. The run took 0.5 s of processor time and 38 MiB, where it had been stopped after 68 s.
- **Test.** `a_pattern_that_is_made_of_known_values_is_compiled_with_its_lambda`.
