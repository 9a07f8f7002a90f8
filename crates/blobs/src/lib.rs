//! Keeps laid-out trees on a host, and moves only the content that they lack.
//!
//! A large source that only commands read travels as a *snapshot*: two `markers` in place of its files. The root
//! `scan`s it into a `listing` of names and hashes. An engine makes a `checkout` of that from the likest tree in its host's
//! `store`, with the chunks that are missing from their origin or another engine, by the `exchange`. A command gets copies.
//! Only `shared` files and a sandbox's are lent, by renaming them, and what is untouched is put back afterwards.
//!
//! Nothing in a store is trusted. A file counts if its `stamp` shows that it hasn't changed since it was written, and a
//! chunk if it has the right hash, or one of the `receipts`.


macro_rules! x {
    ($name:literal, $default:expr) => {{
        static V: std::sync::LazyLock<usize> =
            std::sync::LazyLock::new(|| std::env::var($name).ok().and_then(|it| it.parse().ok()).unwrap_or($default));
        *V
    }};
}

mod blob;
mod checkout;
mod copies;
mod drops;
mod entry;
mod exchange;
mod following;
mod lines;
mod listing;
mod machine;
pub mod markers;
pub mod parallel;
mod receipts;
mod scan;
mod sketch;
mod stamps;
mod stash;
mod store;

pub use blob::Blob;
pub use checkout::Checkout;
pub use copies::Copies;
pub use drops::Drops;
pub use exchange::{Carrier, Content, Exchange, Origin, Peer, Reply, Request, Snapshot};
pub use listing::Listing;
pub use machine::{Machine, Provided, passed_variables};
pub use scan::{Body, Found, Scan};
pub use stash::Stash;
pub use store::{LIMIT_VARIABLE, Store};

use std::io;

type Hash = [u8; 32];

fn short_hash(bytes: &[u8]) -> u64 {
    shortened(blake3::hash(bytes).as_bytes())
}

pub fn hash_of_file(path: &std::path::Path) -> io::Result<Hash> {
    Ok(blake3::Hasher::new().update_reader(std::fs::File::open(path)?)?.finalize().into())
}

fn shortened(hash: &Hash) -> u64 {
    u64::from_le_bytes(*hash.first_chunk().expect("it is longer"))
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it is plain data")
}

fn damaged<T>() -> io::Result<T> {
    Err(io::Error::new(io::ErrorKind::InvalidData, "a list of files is damaged"))
}
