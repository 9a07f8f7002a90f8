//! What a root says of itself in the store. Every call blocks.

use crate::root::control::Endpoint;
use offshoot_core::Outcome;
use offshoot_s3::notes;
use offshoot_storage::series::report_url;
use serde::{Deserialize, Serialize};
use std::io;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Notice {
    /// It may have died since.
    Live(Endpoint),
    Ended(Outcome),
}

impl Notice {
    pub(in crate::root) fn post(&self, state: &str, incarnation: u32) -> io::Result<()> {
        // A short run may end before its first notice has arrived.
        let write = if matches!(self, Self::Live(_)) { notes::write_if_new } else { notes::write };
        write(&url(state, incarnation), serde_json::to_vec(self)?).map_err(io::Error::other)
    }

    pub fn of_root(state: &str, incarnation: u32) -> io::Result<Option<Self>> {
        let note = notes::read(&url(state, incarnation)).map_err(io::Error::other)?;
        Ok(note.as_deref().map(serde_json::from_slice).transpose()?)
    }

    /// That of the last root that a service has started, unless it has ended.
    pub fn last_endpoint(state: &str) -> io::Result<Option<Endpoint>> {
        let names = notes::list(&report_url(state, "roots")).map_err(io::Error::other)?;
        let Some(last) = names.iter().filter_map(|name| name.parse().ok()).max() else { return Ok(None) };
        Ok(if let Some(Self::Live(endpoint)) = Self::of_root(state, last)? { Some(endpoint) } else { None })
    }
}

fn url(state: &str, incarnation: u32) -> String {
    report_url(state, &format!("roots/{incarnation}"))
}
