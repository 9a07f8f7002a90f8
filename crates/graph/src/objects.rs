//! How the runner of commands reads the objects that locators name, without knowing their stores.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;

/// Some bytes of one version of an object.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ObjectRange {
    pub url: String,
    pub etag: Option<String>,
    pub range: Range<u64>,
}

impl ObjectRange {
    pub fn size(&self) -> u64 {
        self.range.end - self.range.start
    }

    /// `inner` counts from this one's start.
    pub fn part(&self, inner: Range<u64>) -> Self {
        Self { range: self.range.start + inner.start..self.range.start + inner.end, ..self.clone() }
    }
}

pub enum BodyPart {
    Bytes(Bytes),
    Object(ObjectRange),
}

/// It may be the cause of an [`std::io::Error`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReadError {
    /// That version is gone.
    Changed(String),
    /// The request was given up, and might succeed later.
    Outage(String),
    Failed(String),
}

impl ReadError {
    pub fn behind(error: &std::io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }
}

impl std::fmt::Display for ReadError {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (Self::Changed(why) | Self::Outage(why) | Self::Failed(why)) = self;
        out.write_str(why)
    }
}

impl std::error::Error for ReadError {}

/// Takes the next part from the front of some records, which may be cut anywhere. `None` once they are used up.
pub type BodyParser = Box<dyn FnMut(&mut Bytes) -> Result<Option<BodyPart>, String> + Send>;

pub type ObjectRead = Pin<Box<dyn Future<Output = Result<Bytes, ReadError>> + Send>>;

pub type CheckSought = Pin<Box<dyn Future<Output = Result<Option<Box<dyn Check>>, ReadError>> + Send>>;

/// Compares all of an object, in order, with its store's checksum.
pub trait Check: Send {
    fn add(&mut self, data: &[u8]);

    /// The error says why the bytes can't be used.
    fn finish(self: Box<Self>) -> Result<(), String>;
}

pub trait Objects: Send + Sync {
    fn parser(&self) -> BodyParser;

    /// Gives all of the range, which isn't empty.
    fn read(self: Arc<Self>, range: ObjectRange) -> ObjectRead;

    /// The same for a caller that will [check](Self::check) the whole object, if this isn't all of it.
    fn read_to_check(self: Arc<Self>, range: ObjectRange) -> ObjectRead {
        self.read(range)
    }

    /// For a range that is read in parts. It gives none unless that is a whole object whose store has a checksum.
    fn check(self: Arc<Self>, _range: ObjectRange) -> CheckSought {
        Box::pin(std::future::ready(Ok(None)))
    }
}
