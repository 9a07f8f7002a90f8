//! The steps of an `approval`. An answer never changes, so the one that gives it is a source like any file.

use super::OwnRun;
use offshoot_builtins::own_run::Word;
use offshoot_graph::Value;
use offshoot_run::approvals::{Approval, Approvals, Verdict};
use offshoot_treatment::{Fault, Input, Output, Start, Treatment, Want};
use std::time::{Duration, Instant};

const NAME_BYTES_MAX: usize = 200;
const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// A run that ends waits for the step that is under way.
const STEP_TIME: Duration = Duration::from_millis(100);

struct Asking {
    run: &'static OwnRun,
    approval: Approval,
    looked_at: Instant,
    has_given_answer: bool,
}

pub fn ask(run: &'static OwnRun, start: Start) -> Result<Box<dyn Treatment>, Fault> {
    let [Value::Duration(timeout), name, given @ ..] = start.args else { unreachable!("the compiler gives these") };
    let (name, by) = (name.to_text(), Vec::from_iter(given.iter().flat_map(Value::as_slice).map(Value::to_text)));
    if name.is_empty() || name.len() > NAME_BYTES_MAX || name.contains(char::is_control) {
        return Err(Fault::Trouble(format!("an approval's name is one line of 1 to {NAME_BYTES_MAX} bytes")));
    } else if !given.is_empty() && by.is_empty() {
        return Err(Fault::Failed(format!("nobody may approve `{name}`, since its `by` is empty")));
    }
    // Items may have one label, and so one name.
    let step = start.name.rsplit_once('/').map_or(start.name, |(around, _)| around);
    let path = Vec::from_iter(start.path.iter().map(u64::to_string)).join(".");
    let names = [name.clone(), format!("{name} ({step})"), format!("{name} ({step}, {path})")];
    let shown = Vec::from_iter(by.iter().cloned().map(offshoot_engine::masked_text));
    let approval =
        Approvals::of(&run.state).ask(&run.id, start.path, &names, (&by, &shown), timeout.as_secs_f64(), mark);
    let approval = approval.map_err(|error| error.downcast::<Unmarked>().map_or_else(trouble, |it| it.0))?;
    if approval.allowed() != by {
        return Err(Fault::Trouble(format!("two approvals are called `{}`, but their `by` differs", approval.name)));
    } else if approval.answer.is_none() {
        let id = run.url.rsplit_once("#run=").filter(|_| run.is_served);
        let run = id.map_or_else(|| crate::shell_word(&run.state).to_string(), |(_, id)| id.into());
        // With the name, since the run may have gone on to another approval by the time that this is pasted.
        let name = crate::shell_quoted(approval.name.clone());
        say!("the run waits for {approval}. To give it: offshoot submit --approve {run} --approval={name}");
    }
    Ok(Box::new(Asking { run, approval, looked_at: Instant::now(), has_given_answer: false }))
}

impl Treatment for Asking {
    fn wants(&self) -> Want {
        if self.has_given_answer { Want::Nothing } else { Want::Room }
    }

    fn step(&mut self, _: Input, out: &mut Output) -> Result<(), Fault> {
        let approval = &mut self.approval;
        if let Some(answer) = &approval.answer {
            self.has_given_answer = true;
            say!("{approval}");
            let word: Word =
                if answer.verdict == Verdict::Approved { Ok(answer.by.clone()) } else { Err(approval.to_string()) };
            out.data(serde_json::to_vec(&word).expect("it is text"));
        } else if self.looked_at.elapsed() < LOOK_PERIOD {
            std::thread::sleep(STEP_TIME);
        } else {
            Approvals::of(&self.run.state).refresh(approval).map_err(trouble)?;
            self.looked_at = Instant::now();
        }
        Ok(())
    }
}

/// Carries the journal's fault through [`Approvals::ask`].
#[derive(Debug)]
struct Unmarked(Fault);

impl std::fmt::Display for Unmarked {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        offshoot_storage::Error::from(self.0.clone()).fmt(out)
    }
}

impl std::error::Error for Unmarked {}

fn mark() -> std::io::Result<u64> {
    let store = super::STORE.get().and_then(std::sync::Weak::upgrade).ok_or(std::io::ErrorKind::NotFound)?;
    store.mark().map_err(|fault| std::io::Error::other(Unmarked(fault)))
}

fn trouble(error: std::io::Error) -> Fault {
    offshoot_storage::fault_behind(&error).unwrap_or(Fault::Trouble)(format!(
        "cannot keep an approval in the run's state: {error}"
    ))
}
