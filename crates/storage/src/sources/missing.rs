//! Looks for a source's path before it starts, so that a `try` can catch that it is missing.

use super::pattern::{is_optional, no_match};
use super::tree::LocalGlob;
use crate::encoding::key_of;
use crate::error::Result;
use crate::root::Root;
use crate::store::Store;
use offshoot_graph::{Failure, FileForm, Location};
use offshoot_treatment::{Input, Output, Start, Treatment, Want};
use std::path::Path;
use std::sync::Arc;

pub fn file(store: &Arc<Store>, start: Start) -> Result<Box<dyn Treatment>> {
    let message = format!("can't read `{}`: there is no such file or folder", start.args[0].to_text());
    look(store, start, &message, |root| Ok(is_absent(&root.locate(start.args[0].as_bytes()))))
}

pub fn files(store: &Arc<Store>, start: Start) -> Result<Box<dyn Treatment>> {
    look(store, start, &no_match(&start.args[0].to_text()), |root| {
        let source = LocalGlob::new(root, start.args)?;
        if FileForm::of_arguments(start.args) == FileForm::First {
            return Ok(source.is_absent());
        }
        Ok(!is_optional(start.args) && (source.is_absent() || source.walk(None).next().is_none()))
    })
}

pub fn is_absent(path: &Path) -> bool {
    path.try_exists().is_ok_and(|exists| !exists)
}

/// The first answer is journalled, so that every attempt at this step gives it.
fn look(
    store: &Store,
    start: Start,
    message: &str,
    is_missing: impl FnOnce(&Root) -> Result<bool>,
) -> Result<Box<dyn Treatment>> {
    let given = start.args[0].as_bytes();
    if !matches!(Location::parse(given), Ok(Location::Path(_))) {
        return Ok(Box::new(Report(None)));
    }
    let (root, key) = (store.root()?, key_of(&(start.path, given)));
    let is_missing = is_missing(root)?;
    let was_missing = root.identities.lock().first_seen(&root.journal, key, is_missing.into())? != 0;
    Ok(Box::new(Report(was_missing.then(|| Failure::new(start.name, message, None)))))
}

struct Report(Option<Failure>);

impl Treatment for Report {
    fn wants(&self) -> Want {
        if self.0.is_some() { Want::Room } else { Want::Nothing }
    }

    fn step(&mut self, _: Input, out: &mut Output) -> Result<()> {
        self.0.take().into_iter().for_each(|failure| out.value(&failure.to_value()));
        Ok(())
    }
}
