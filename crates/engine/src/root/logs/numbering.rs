//! The core counts attempts from 1 under each root. The log carries on from those of earlier roots.

use super::file::name_key;
use crate::root::events::Line;
use offshoot_run::folder::EVENTS;
use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;

type ByName = HashMap<[u8; 12], u32>;

#[derive(Default)]
pub struct Numbering {
    /// The last attempt that earlier roots logged under each name, and under any name one level below it.
    own: ByName,
    below: ByName,
    /// What is added for each command that has started, and for its steps alike.
    started: ByName,
}

impl Numbering {
    pub fn recall(&mut self, name: &str, attempt: u32) {
        let below = name.rsplit_once('/').map(|(above, _)| self.below.entry(name_key(above)).or_default());
        for last in below.into_iter().chain([self.own.entry(name_key(name)).or_default()]) {
            *last = attempt.max(*last);
        }
    }

    /// An attempt that printed nothing is only in the events.
    pub fn recall_events(&mut self, state: &Path) -> io::Result<()> {
        let events = match File::open(state.join(EVENTS)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            opened => opened?,
        };
        let length = events.metadata()?.len();
        for line in BufReader::new(io::Read::take(events, length)).split(b'\n') {
            if let Ok(Line::CommandStarted { name, attempt, log_attempt, .. }) = serde_json::from_slice(&line?) {
                let last = self.own.entry(name_key(&name)).or_default();
                *last = log_attempt.unwrap_or(attempt).max(*last);
            }
        }
        Ok(())
    }

    /// Gives the number under which an attempt that begins now is logged.
    pub fn start(&mut self, command: &str, attempt: u32) -> u32 {
        let key = name_key(command);
        let earlier = self.own.get(&key).max(self.below.get(&key)).copied().unwrap_or(0);
        if earlier != self.earlier(command) || earlier > 0 {
            self.started.insert(key, earlier);
        }
        self.number(command, attempt)
    }

    pub fn number(&self, name: &str, attempt: u32) -> u32 {
        self.earlier(name).saturating_add(attempt)
    }

    fn earlier(&self, name: &str) -> u32 {
        let (key, above) = (name_key(name), || self.started.get(&name_key(name.rsplit_once('/')?.0)));
        self.started.get(&key).or_else(above).or(self.own.get(&key)).copied().unwrap_or(0)
    }
}
