//! Where checkpoints go when an engine has more of them than its memory holds.

use std::sync::Arc;

/// Takes a record out of memory, if it can. Unlike the rest of the core's I/O this is a plain call, since a step looks
/// its checkpoints up in the middle of other work. Only a run with many thousands of them makes it.
pub type Archive = Arc<dyn Fn(Vec<u8>) -> Record + Send + Sync>;

/// A record of the journal's kind, which may be on disk. It stays there until its last clone is dropped.
#[derive(Clone)]
pub struct Record {
    len: usize,
    read: Arc<dyn Fn() -> Vec<u8> + Send + Sync>,
}

impl Record {
    /// If `read` can't give the very bytes, it must end the engine.
    pub fn new(len: usize, read: impl Fn() -> Vec<u8> + Send + Sync + 'static) -> Self {
        Self { len, read: Arc::new(read) }
    }

    pub fn in_memory(bytes: Vec<u8>) -> Self {
        Self::new(bytes.len(), move || bytes.clone())
    }

    pub fn read(&self) -> Vec<u8> {
        (self.read)()
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }
}

impl std::fmt::Debug for Record {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Record({} bytes)", self.len)
    }
}
