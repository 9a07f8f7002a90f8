//! What a run has read and looked for, which every later attempt must find the same.

pub mod aliases;
pub mod call;
pub mod globs;
pub mod identities;
pub mod pattern;
pub mod relinked;
mod starts;
pub mod unmatched;
pub mod ways;
