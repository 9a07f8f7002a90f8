//! The limits of requests to a store. Its time limits are those of any server.

pub use offshoot_web::patience::{briefly, is_ending, stop_waiting, wait_again, within};

/// How many requests for small objects one step has under way.
pub const REQUESTS_MAX: usize = 32;
