//! The download of a run that began before its service had replicas. Its roots back nothing up, so the archive that its
//! folder gives is kept with its state instead.

use crate::folder::RunFolder;
use crate::model::Run;
use crate::outputs::finished_outputs;
use crate::{Error, Result, blocking, random_hex};
use bytes::Bytes;
use futures::{Stream, StreamExt};
use offshoot_s3::notes;
use offshoot_storage::series::report_url;
use serde::{Deserialize, Serialize};
use std::io;

const INDEX: &str = "packed.json";

#[derive(Serialize, Deserialize)]
pub struct PackedOutputs {
    /// Random, so that a download never mixes two archives.
    name: String,
    parts: u64,
    pub is_empty: bool,
    /// The finished outputs that aren't in the run's own folder.
    pub elsewhere: usize,
}

impl PackedOutputs {
    /// Replaces any that `state` has. It blocks.
    pub fn save(run: &Run, folder: &RunFolder, state: &str) -> Result {
        if !folder.work().exists() {
            return Ok(());
        }
        let write = |name: &str, content| {
            notes::write(&report_url(state, name), content).map_err(Error::cannot("save a run's outputs"))
        };
        let (mut packing, elsewhere) = match finished_outputs(run, false, &folder.work()) {
            Ok(found) => found,
            // A download then gives the same reason.
            Err(error) => {
                log!("the outputs of run {} stay on this machine: {error}", run.id);
                return write(INDEX, b"null".into());
            }
        };
        packing.lists_top = true;
        let mut packed = Self { name: random_hex(8)?, parts: 0, is_empty: packing.is_empty(), elsewhere };
        let mut parts = packing.into_parts(()).map_err(Error::cannot("start a thread"))?;
        while let Some(part) = parts.blocking_recv() {
            write(&packed.part(packed.parts), part.map_err(Error::cannot("pack a run's outputs"))?.into())?;
            packed.parts += 1;
        }
        write(INDEX, serde_json::json!(packed).to_string().into())
    }

    /// It blocks.
    pub fn find(state: &str) -> Result<Option<Self>> {
        if !crate::reports::is_url(state) {
            return Ok(None);
        }
        let index = notes::read(&report_url(state, INDEX)).map_err(Error::cannot("look for the run's outputs"))?;
        index.map_or(Ok(None), |index| serde_json::from_slice(&index)).map_err(Error::cannot("read the run's outputs"))
    }

    pub fn into_parts(self, state: String) -> impl Stream<Item = io::Result<Bytes>> {
        futures::stream::iter(0..self.parts).then(move |number| {
            let url = report_url(&state, &self.part(number));
            async {
                let part = blocking(move || notes::read(&url).map_err(Error::cannot("read the run's outputs"))).await;
                Ok(part.map_err(io::Error::other)?.ok_or(io::ErrorKind::NotFound)?.into())
            }
        })
    }

    fn part(&self, number: u64) -> String {
        format!("packed-{}-{number}", self.name)
    }
}
