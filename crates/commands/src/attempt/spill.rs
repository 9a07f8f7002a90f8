//! Bytes that an attempt must hold, which go to the scratch disk once there are many.

use super::text::Text;
use super::{Step, trouble};
use crate::resources::Resources;
use bytes::Bytes;
use offshoot_graph::CommandOutcome;
use std::fs::File;
use std::io;
use std::sync::Arc;

const HELD_BYTES_MAX: usize = 64 << 10;

/// A call that is cancelled may lose bytes.
#[derive(Default)]
pub struct Spill {
    /// It has no name, and holds the first `stored` bytes. The rest are `held`.
    file: Option<Arc<File>>,
    stored: usize,
    held: Vec<u8>,
}

fn unspilled(error: io::Error) -> CommandOutcome {
    trouble("its data could not be set aside on the scratch disk", error)
}

impl Spill {
    pub fn len(&self) -> usize {
        self.stored + self.held.len()
    }

    pub async fn append(&mut self, resources: &Resources, bytes: Bytes) -> Step<()> {
        if self.held.len() + bytes.len() <= HELD_BYTES_MAX {
            self.held.extend_from_slice(&bytes);
            return Ok(());
        }
        self.store(resources, bytes).await
    }

    async fn store(&mut self, resources: &Resources, bytes: Bytes) -> Step<()> {
        let (file, folder, at) = (self.file.clone(), resources.scratch.clone(), self.stored);
        let held = std::mem::take(&mut self.held);
        let store = move || {
            let create = || offshoot_os::create_private_dir(&folder).and_then(|()| tempfile::tempfile_in(&folder));
            let file = file.map_or_else(|| create().map(Arc::new), Ok)?;
            offshoot_os::write_at(&file, at as u64, &held)?;
            offshoot_os::write_at(&file, (at + held.len()) as u64, &bytes)?;
            Ok((Some(file), at + held.len() + bytes.len()))
        };
        (self.file, self.stored) = resources.on_disk(store).await.map_err(unspilled)?;
        Ok(())
    }

    /// Exactly `bytes_max`, unless it ends sooner.
    pub async fn read(&self, resources: &Resources, from: usize, bytes_max: usize) -> Step<Bytes> {
        let (end, mut bytes) = (from.saturating_add(bytes_max).min(self.len()), Vec::new());
        if let Some(file) = self.file.clone().filter(|_| from < self.stored) {
            let length = end.min(self.stored) - from;
            let read = resources.on_disk(move || offshoot_os::read_at(&file, from as u64, length)).await;
            let is_whole = |bytes: &Vec<u8>| bytes.len() == length;
            bytes = Some(read.map_err(unspilled)?)
                .filter(is_whole)
                .ok_or_else(|| unspilled(io::ErrorKind::UnexpectedEof.into()))?;
        }
        let held = &self.held[from.saturating_sub(self.stored)..end.saturating_sub(self.stored)];
        bytes.reserve_exact(held.len());
        bytes.extend_from_slice(held);
        Ok(bytes.into())
    }

    /// Looks through all of it, on another thread if it is on disk.
    pub async fn examine<T: Send + 'static>(
        &mut self,
        resources: &Resources,
        look: impl FnOnce(&mut Text<'_>) -> io::Result<T> + Send + 'static,
    ) -> Step<T> {
        let Some(file) = self.file.clone() else { return look(&mut Text::held(&self.held)).map_err(unspilled) };
        self.store(resources, Bytes::new()).await?;
        let len = self.stored;
        resources.on_disk(move || look(&mut Text::stored(&file, len))).await.map_err(unspilled)
    }
}
