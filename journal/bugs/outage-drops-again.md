# outage-drops-again

Status: fixed
Class: B
Group: 10

- **Found by** a model, in 3 of 3 runs. A `resume --again` that resumed itself after an outage forgot that option, and failed.
- **Cause.** `WayBack::take` passed no names on.
- **Fix.** A root now outlasts most outages. One that does stop passes on the names under which it has let no command start.
- **Test.** `checks/cases/outage-drops-again`.
