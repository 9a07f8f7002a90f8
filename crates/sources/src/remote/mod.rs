//! Sources in object storage and on the web.

pub mod listing;
pub mod lookout;
mod looks;
pub mod object;
mod search;
pub mod web;
