//! The client for object storage: [`Object`]s, their multipart [`Upload`]s, listings and small [`notes`].
//!
//! `object_store` writes and signs the requests, and finds the keys. Every request then goes through one `exchange`,
//! which owns the time [`limits`], the retries and the checksums. Nothing is set up before the first URL is used.

mod answers;
mod bucket;
mod checksum;
mod conditional;
mod confirming;
mod error;
mod exchange;
mod hasher;
pub mod limits;
mod listing;
mod marks;
pub mod notes;
mod object;
mod page;
mod profile;
mod renewal;
mod runtime;
mod settings;
mod signer;
mod uplink;
mod upload;

pub use bucket::Server;
pub use checksum::{Checksum, Comparison, SavedComparison};
pub use error::{Error, ErrorKind, Result, explain};
pub use exchange::repeated_begins;
pub use listing::Listed;
pub use marks::CacheFinder;
pub use object::{Head, Metadata, Object, is_empty_etag};
pub use runtime::{Task, keep_to_one_thread, wait};
pub use upload::Upload;
