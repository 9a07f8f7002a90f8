//! Writes a command's outputs down as they come, and files them if it exits with 0.

use crate::desk::{Errand, Stopped};
use crate::entry::Writer;
use offshoot_graph::{CommandOutcome, Piece, Value, item};
use std::io;

fn is_success(status: &Value) -> bool {
    match status {
        Value::List(statuses) => statuses.iter().all(is_success),
        status => *status == Value::Int(0),
    }
}

enum Unkept {
    Stopped,
    Trouble(io::Error),
}

impl From<Stopped> for Unkept {
    fn from(_: Stopped) -> Self {
        Self::Stopped
    }
}

impl From<io::Error> for Unkept {
    fn from(error: io::Error) -> Self {
        Self::Trouble(error)
    }
}

impl Errand {
    pub(crate) fn keep(&mut self) -> Result<CommandOutcome, Stopped> {
        match self.shared.store.settings.place.is_some().then(|| self.write_entry()) {
            Some(Err(Unkept::Stopped)) => return Err(Stopped),
            Some(Err(Unkept::Trouble(error))) => self.shared.warn(&error),
            Some(Ok(())) | None => {}
        }
        Ok(CommandOutcome::Accepted(0))
    }

    fn write_entry(&mut self) -> Result<(), Unkept> {
        let (shared, first) = (self.shared.clone(), self.spec.inputs().len());
        let (store, outputs) =
            (&shared.store, Vec::from_iter((0..3_u8).filter(|&it| self.about.outputs[usize::from(it)])));
        let (mut writer, mut has_succeeded) = (Writer::new(store.shelf()?.begin(&shared.scratch)?), false);
        let (mut digests, mut open) = (vec![String::new(); first], first + outputs.len() + 1);
        while open > 0 {
            let (input, Some(pieces)) = self.input(0..usize::MAX)? else {
                open -= 1;
                continue;
            };
            let value = |pieces: &[Piece]| item::take(&mut pieces[0].parts().1.clone());
            match input.checked_sub(first).map(|at| outputs.get(at)) {
                None => digests[input] = value(&pieces).to_text(),
                Some(Some(&output)) => pieces.iter().try_for_each(|piece| writer.add(output, piece))?,
                Some(None) => has_succeeded = is_success(&value(&pieces)),
            }
            if writer.len > store.settings.bytes_max {
                return Err(
                    io::Error::other(format!("the result of `{}` is over --cache-limit", self.about.name)).into()
                );
            }
        }
        // If it ran under an earlier root, nothing says where, or what it logged.
        let watched = shared.watched.lock().remove(&self.about.name);
        let Some(watched) = watched.filter(|_| has_succeeded && !digests.iter().any(String::is_empty)) else {
            return Ok(());
        };
        let platform = watched.platform.clone();
        let key = store.key(&self.spec, &self.about, &digests, &platform)?;
        let file = writer.finish(&key.digest(), watched.into_logs(&self.about.steps))?;
        let bytes = file.as_file().metadata()?.len();
        store.shelf()?.put(&key.name(), file)?;
        Ok(store.note_added(&self.about, &key, &platform, bytes)?)
    }
}
