//! A run's notes in the store, for those who wait out its failures.

use crate::queue::persist;
use crate::{Error, blocking};
use offshoot_core::Outcome;
use offshoot_custody::{Bucket, Lineage};
use offshoot_s3::{Object, notes, wait};
use std::convert::Infallible;

/// Those below a state's URL.
#[derive(Clone)]
pub struct Notes(pub String);

impl Notes {
    async fn persist<T: Send + 'static>(
        &self,
        name: &str,
        call: impl FnOnce(&str) -> offshoot_s3::Result<T> + Clone + Send + 'static,
    ) -> Result<T, Infallible> {
        let attempt = || {
            let (url, call) = (format!("{}/{name}", self.0), call.clone());
            blocking(move || call(&url).map_err(Error::cannot("use a note of the run's terms")))
        };
        Ok(persist(attempt).await)
    }
}

impl Bucket for Notes {
    type Error = Infallible;

    async fn read(&self, name: &str) -> Result<Option<Vec<u8>>, Infallible> {
        self.persist(name, notes::read).await
    }

    async fn write(&self, name: &str, note: Vec<u8>) -> Result<(), Infallible> {
        self.persist(name, |url| notes::write(url, note)).await
    }

    async fn write_if_new(&self, name: &str, note: Vec<u8>) -> Result<bool, Infallible> {
        self.persist(name, |url| wait(Object::parse(url)?.write_if_new([note.into()]))).await
    }
}

pub async fn ending(state: &str, term: &str) -> Option<Outcome> {
    let Ok(ending) = Lineage::new(Notes(state.into())).ending(term).await;
    ending
}
