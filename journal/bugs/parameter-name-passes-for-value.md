# parameter-name-passes-for-value

Status: fixed
Class: C
Group: 24

- **Found by** a model, as a tester.
- **How it showed:** The API took `{"w=a": "b"}` as the parameter `w`, with the value `a=b`.
- **Cause:** `Submission::arguments` joins names and values with `=`, and they are parted again at the first.
- **Fix:** A name with `=` is refused.
- **Test:** `no_part_of_a_parameters_name_passes_for_its_value` (crates/cli/tests/service/repeats.rs).
