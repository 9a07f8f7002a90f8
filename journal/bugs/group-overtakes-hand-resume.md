# group-overtakes-hand-resume

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** A group's next run started while an earlier one, resumed by hand on a state in a bucket, deployed.
- **Cause.** The next run looked only for terms that its own queue had named.
- **Fix.** Any root without an ending holds the turn. One by hand shows signs of work in its state, and is fenced and outwaited once they stop. It reads the note again after it has taken the state.
- **Test.** `checks/cases/group-overtakes-hand-resume`.
