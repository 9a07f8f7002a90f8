# ask-and-credit-circle-on-slow-links

Status: fixed
Class: C
Group: 23

- **Found by** a model, with `offshoot-sim --slow-links`. In the two seeds that it traced, `Ask` and `Credit` went back and forth, with no host found slow. 0.5.0's simulator has no such links.
- **Fix.** An answer from before the data's arrival brought the next question at once, so the two traded a message for each round trip while a batch was on the link. The sender now has the arrival confirmed, and asks
  again then. `.ci/full` now gives `--slow-links` fresh seeds.
- **Test.** `a_sender_does_not_go_on_asking_while_its_data_is_on_a_slow_link` in `crates/sim/tests/slow_hosts.rs`.
