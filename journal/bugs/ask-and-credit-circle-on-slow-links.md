# ask-and-credit-circle-on-slow-links

Status: open
Class: C
Group: 23
Summary: In about 3 of 1,000 fresh seeds of the simulator with slow links, two engines trade messages for as long as data is on its way, until the simulator stops the run. It hasn't been seen on real processes.

- **Found by** a model, with `offshoot-sim --slow-links`. In the two seeds that it traced, `Ask` and `Credit` went back and forth, with no host found slow. 0.5.0's simulator has no such links.
- **Test.** `offshoot-sim --slow-links --seed 7301242` fails with "the run goes round in circles", as 4 of 1,500 fresh seeds did.
