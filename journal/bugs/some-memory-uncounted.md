# some-memory-uncounted

Status: open

Found by a model, as what remains after the fix of [regex-per-item-memory](regex-per-item-memory.md).

**How it shows.** The walks of `keep`, and many distinct regular expressions, aren't counted against `--memory`. The second
is shown by `checks/open-bugs/tests/some-memory-uncounted`, which is expected to fail.

**Tried.** A third part is mended: a large list that is an argument of many hand-offs is now encoded once, and the orders
share that. `a_list_that_is_an_argument_of_many_engines_is_encoded_once` shows it. A list inside a record that differs for
each item is still copied. For patterns, a small cache for the whole process was weighed and not built: a lambda with more
patterns than it holds would compile one for each value. Charging them needs their size, which the `regex` crate doesn't
give.
