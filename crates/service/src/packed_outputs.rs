//! The download of a run that ended before its service had replicas. Its state stays in the data folder, so the archive that
//! this gives is kept in the bucket instead.

use crate::folder::RunFolder;
use crate::model::Run;
use crate::outputs::{finished_outputs, has_any_beside_own_folder, read_in_own_folder, receipt};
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
    /// That of the outputs in it. Release 0.3.0 noted none.
    receipt: Option<String>,
    pub is_empty: bool,
    /// The finished outputs that aren't in the run's own folder.
    pub elsewhere: usize,
    /// Some are in what is removed with the run.
    #[serde(default)]
    pub has_any_beside: bool,
    /// The names of the sources that the run has read in its own folder.
    #[serde(default)]
    pub inputs: Vec<Vec<u8>>,
}

impl PackedOutputs {
    /// Replaces any that `state` has. It blocks.
    pub fn save(run: &Run, has_run: bool, folder: &RunFolder, state: &str) -> Result {
        // The folder may be from a backup that is older than the archive.
        if Self::find(run)?.is_some_and(|packed| packed.receipt.is_some()) {
            return Ok(());
        }
        let write = |name: &str, content| {
            notes::write(&report_url(state, name), content).map_err(Error::cannot("save a run's outputs"))
        };
        let receipt = receipt(&Run { state: state.into(), ..run.clone() }).ok();
        let leave_behind = |error: &dyn std::fmt::Display| {
            log!("the outputs of run {} stay on this machine: {error}", run.id);
            write(INDEX, b"null".into())
        };
        let find = || -> Result<_> {
            let found = finished_outputs(run, has_run, &folder.work())?;
            Ok((found, has_any_beside_own_folder(run)?, read_in_own_folder(run)?))
        };
        let (mut loose, has_any_beside, inputs) = match find() {
            Ok(found) => found,
            Err(error) => return leave_behind(&error),
        };
        loose.lists_top = true;
        // Its own state gives that download.
        if loose.is_backed_up() {
            return Ok(());
        }
        let (name, is_empty, elsewhere) = (random_hex(8)?, loose.is_empty(), loose.elsewhere);
        let inputs = inputs.iter().map(|name| offshoot_os::path_bytes(name).to_vec()).collect();
        let mut packed = Self { name, parts: 0, receipt, is_empty, elsewhere, has_any_beside, inputs };
        let mut parts = loose.into_parts(()).map_err(Error::cannot("start a thread"))?;
        while let Some(part) = parts.blocking_recv() {
            match part {
                Ok(part) => write(&packed.part(packed.parts), part.into())?,
                Err(error) => return leave_behind(&error),
            }
            packed.parts += 1;
        }
        write(INDEX, serde_json::json!(packed).to_string().into())
    }

    /// `None` too if the run has had more outputs since. It blocks.
    pub fn find(run @ Run { state, .. }: &Run) -> Result<Option<Self>> {
        if !crate::reports::is_url(state) {
            return Ok(None);
        }
        let index = notes::read(&report_url(state, INDEX)).map_err(Error::cannot("look for the run's outputs"))?;
        let packed: Option<Self> = index
            .map_or(Ok(None), |it| serde_json::from_slice(&it))
            .map_err(Error::cannot("read the run's outputs"))?;
        match packed {
            Some(Self { receipt: Some(then), .. }) if then != receipt(run)? => Ok(None),
            packed => Ok(packed),
        }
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
