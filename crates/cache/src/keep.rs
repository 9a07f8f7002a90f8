//! Writes a command's outputs down as they come, and files them if one attempt made just those from just
//! these inputs, and exited with 0.

use crate::dispatcher::{Handler, Stopped};
use crate::entry::Writer;
use offshoot_core::Finished;
use offshoot_graph::{CommandOutcome, Piece, StreamDigest, Value, item};
use std::io;

/// A log and reports have as long to be written as this much data.
const TOLD_BYTES: u64 = 1 << 20;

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

impl Handler {
    pub(crate) fn keep(&mut self) -> Result<CommandOutcome, Stopped> {
        match (self.shared.store.settings.place.is_some() && !self.spec.has_unpinned_image())
            .then(|| self.write_entry())
        {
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
        // Its command may wait long for an engine, so the file is made only when there is something for it.
        let (name, mut begun) = (self.about.name.clone(), None);
        let begin = || {
            let (scratch, label) = (shared.scratch.clone(), store.label(name.clone()));
            let writer = store.briefly(0, move |it| Writer::new(it.blobs()?.begin(&scratch)?, &label));
            writer.map(|writer| store.patience.hold(writer))
        };
        let (mut contents, mut has_succeeded, mut len) = (<[StreamDigest; 3]>::default(), false, 0);
        let (mut digests, mut open) = (vec![String::new(); first], first + outputs.len() + 1);
        while open > 0 {
            let (input, Some(pieces)) = self.input(0..usize::MAX)? else {
                open -= 1;
                continue;
            };
            let value = |pieces: &[Piece]| item::take(&mut pieces[0].parts().1.clone());
            match input.checked_sub(first).map(|at| outputs.get(at)) {
                None => digests[input] = value(&pieces).to_text(),
                Some(Some(&output)) => {
                    pieces.iter().for_each(|piece| contents[usize::from(output)].add(piece));
                    let writer = begun.take().map_or_else(begin, Ok).map(|writer| begun.insert(writer))?;
                    len = writer.with(pieces.iter().map(|piece| piece.size() as u64).sum(), move |writer| {
                        pieces.iter().try_for_each(|piece| writer.add(output, piece)).map(|()| writer.len)
                    })?;
                }
                Some(None) => has_succeeded = is_success(&value(&pieces)),
            }
            if len > store.settings.bytes_max {
                return Err(
                    io::Error::other(format!("the result of `{}` is over --cache-limit", self.about.name)).into()
                );
            }
        }
        let contents = contents.map(|digest| digest.content());
        let fits = |it: &Finished| it.bears_out(&self.about.identity, &digests, &contents);
        let attempt = if has_succeeded { self.attempt_that(fits)? } else { None };
        // It has failed or been taken back, or it ran under an earlier root.
        let Some((finished, attempt)) = attempt else { return Ok(()) };
        let mut writer = begun.map_or_else(begin, Ok)?;
        let (spec, about, store) = (self.spec.clone(), self.about.clone(), store.clone());
        let platform = attempt.platform.clone();
        let (steps, scratch) = (about.steps.clone(), shared.scratch.clone());
        let len = writer.with(TOLD_BYTES, move |writer| {
            attempt.tell(&steps, &scratch, |told| writer.tell(told)).map(|()| writer.len)
        })?;
        let _part = store.parts.take(store.blobs()?.bytes_held_to_put(len));
        Ok(writer.spend(len, move |writer| {
            let key = store.key(&spec, &about, &digests, (&store.settings.scope, &platform))?;
            if store.provided(&spec, &about).has_changed {
                return Ok(());
            }
            let file = writer.finish(&key.digest(), &finished)?;
            let bytes = file.as_file().metadata()?.len();
            store.blobs()?.put(&key.name(), file)?;
            store.note_added(&about, &key, bytes)
        })?)
    }
}
