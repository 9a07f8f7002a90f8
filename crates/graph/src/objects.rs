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

#[derive(Clone, Debug, PartialEq)]
pub enum ReadError {
    /// That version is gone.
    Changed(String),
    Failed(String),
}

/// Takes the next part from the front of some records, which may be cut anywhere. `None` once they are used up.
pub type BodyParser = Box<dyn FnMut(&mut Bytes) -> Result<Option<BodyPart>, String> + Send>;
/// A source isn't what the run first read. It is the cause of an [`std::io::Error`].
#[derive(Debug)]
pub struct Changed(pub String);

impl Changed {
    pub fn is_behind(error: &std::io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

impl std::fmt::Display for Changed {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str(&self.0)
    }
}

impl std::error::Error for Changed {}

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

    /// For a range that is read in parts. It gives none unless that is a whole object whose store has a checksum.
    fn check(self: Arc<Self>, _range: ObjectRange) -> CheckSought {
        Box::pin(std::future::ready(Ok(None)))
    }
}
