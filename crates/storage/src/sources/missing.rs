//! Looks for a source's path before it starts, so that a `try` can catch that it is missing.

use super::pattern::Pattern;
use crate::encoding::key_of;
use crate::error::Result;
use crate::store::Store;
use offshoot_graph::{Failure, Location};
use offshoot_os::path_bytes;
use offshoot_treatment::{Input, Output, Start, Treatment, Want};
use std::sync::Arc;

pub fn file(store: &Arc<Store>, start: Start) -> Result<Box<dyn Treatment>> {
    look(store, start, || Ok(start.args[0].as_bytes().to_vec()))
}

pub fn files(store: &Arc<Store>, start: Start) -> Result<Box<dyn Treatment>> {
    let glob = start.args[0].as_bytes();
    look(store, start, || {
        let pattern = Pattern::new(glob.clone(), [])?;
        Ok(if pattern.is_literal() { glob.to_vec() } else { path_bytes(&pattern.base).to_vec() })
    })
}

/// The first answer is journalled, so that every attempt at this step gives it.
fn look(store: &Store, start: Start, path: impl FnOnce() -> Result<Vec<u8>>) -> Result<Box<dyn Treatment>> {
    let given = start.args[0].as_bytes();
    if !matches!(Location::parse(given), Ok(Location::Path(_))) {
        return Ok(Box::new(Report(None)));
    }
    let (root, key) = (store.root()?, key_of(&(start.path, given)));
    let is_missing = root.locate(&path()?).try_exists().is_ok_and(|exists| !exists);
    let was_missing = root.identities.lock().first_seen(&root.journal, key, is_missing.into())? != 0;
    let message = || format!("can't read `{}`: there is no such file or folder", start.args[0].to_text());
    Ok(Box::new(Report(was_missing.then(|| Failure::new(start.name, &message(), None)))))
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
