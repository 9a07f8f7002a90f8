//! What an isolated run may use.

use serde::{Deserialize, Serialize};
use std::path::PathBuf;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confinement {
    /// For its sources, sinks and secrets: folders by their absolute paths, `s3://` prefixes, and the origins of web servers
    /// that are otherwise closed to it. None ends in `/`.
    pub places: Vec<String>,
    /// The machine's folders that its commands may read, besides those of its programs.
    pub exposed: Vec<PathBuf>,
}
