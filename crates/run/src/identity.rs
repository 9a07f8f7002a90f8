//! What lets a served run's attempts get tokens for `identity`.
//!
//! Its *ticket* is the same for all its roots and attempts, so keys, checkpoints and tapes hold. An engine exchanges that
//! for a token as an attempt starts, and no command sees it. Every mask of the run knows a token by its header. Each also holds
//! the run's *mark*, which is masked as any of the run's secrets is, so one that is wrapped, split or decoded is of no use either.

use crate::secret_history::Key;
use offshoot_core::Secrets;
use offshoot_graph::identity::{PLACE, Ticket};

/// `key` is one of the run's own at its service.
pub fn password(key: &Key) -> blake3::Hash {
    blake3::derive_key("offshoot identity's password 1", key).into()
}

pub fn mark(key: &Key) -> String {
    blake3::Hash::from(blake3::derive_key("offshoot identity's mark 1", key)).to_string()
}

/// `url` is where the service gives this run's tokens.
pub fn secrets(url: &str, key: &Key) -> Secrets {
    let ticket = Ticket { url: url.into(), password: password(key).to_string() };
    [(PLACE.into(), ticket.to_text().into()), ("mark:".into(), mark(key).into())].into()
}
