//! The built-ins by which a program deals with its own run.

use offshoot_graph::{Piece, Value};
use offshoot_treatment::{
    Builtin, Cost, Fails, Fault, Input, Output, Reads, Registry, Role, Start, Takes, Treatment, Want,
};
use std::sync::{Arc, OnceLock};

pub trait OwnRun: Send + Sync {
    fn url(&self) -> &str;
    /// The step gives a [`Word`], in JSON.
    fn ask_for_approval(&'static self, start: Start) -> Result<Box<dyn Treatment>, Fault>;
}

/// Who has approved, or why nobody has.
pub type Word = Result<String, String>;

/// Only a root has one.
pub static OWN_RUN: OnceLock<Box<dyn OwnRun>> = OnceLock::new();

type Starter = fn(&'static dyn OwnRun, Start) -> Result<Box<dyn Treatment>, Fault>;

const SOURCES: [(&str, Starter, &str); 2] = [
    (
        "run_url() -> Block<String>",
        |run, _| Ok(Box::new(Url(Some(run.url())))),
        "The address of the run's page at [its service](service.md#a-runs-address). It is empty if no service began the run.",
    ),
    (
        "_approval(timeout: Duration, name: String, by: List<String>) -> Stream<Byte>",
        |run, start| run.ask_for_approval(start),
        "Asks for an approval, and gives its answer for `_verdict`. Without `by`, anyone may answer.",
    ),
];

pub(crate) fn register(registry: &mut Registry) {
    let verdict = Builtin {
        signature: "_verdict(answer: Stream<Byte>) -> Block<String>",
        doc: "Gives the name of whoever has approved, or else fails.",
        role: Role::Pure,
        cost: Cost::Light,
        fails: Fails::OnInput,
        takes: Takes::Declared,
        reads: Reads::All,
        start: Arc::new(|_| Ok(Box::<Judging>::default())),
    };
    for (signature, starter, doc) in SOURCES {
        let start = Arc::new(move |start: Start| starter(&**OWN_RUN.get().ok_or(Fault::OnlyOnRoot)?, start));
        let (role, cost, fails) = (Role::Source, Cost::Blocking, Fails::Never);
        registry.add(Builtin { signature, doc, role, cost, fails, start, ..verdict.clone() });
    }
    registry.add(verdict);
}

/// `None` once it has been given.
struct Url(Option<&'static str>);

impl Treatment for Url {
    fn wants(&self) -> Want {
        if self.0.is_some() { Want::Room } else { Want::Nothing }
    }

    fn step(&mut self, _: Input, out: &mut Output) -> Result<(), Fault> {
        out.value(&Value::string(self.0.take().unwrap_or_default()));
        Ok(())
    }
}

#[derive(Default)]
struct Judging {
    json: Vec<u8>,
    is_done: bool,
}

impl Treatment for Judging {
    fn wants(&self) -> Want {
        if self.is_done { Want::Nothing } else { Want::Input(0) }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<(), Fault> {
        match input {
            Input::Piece(Piece::Data(data)) => self.json.extend(data),
            Input::End => {
                let word: Word =
                    serde_json::from_slice(&self.json).map_err(|error| Fault::Trouble(error.to_string()))?;
                out.value(&Value::string(word.map_err(Fault::Failed)?));
                self.is_done = true;
            }
            _ => {}
        }
        Ok(())
    }
}
