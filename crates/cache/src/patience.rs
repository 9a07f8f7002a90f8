//! Keeps a store or a network disk that has stopped answering from holding the run up.

use std::io;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

/// A cache that takes longer than this to answer is left alone for the rest of the run.
pub const ANSWER_WAIT_MAX: Duration = Duration::from_secs(10);
/// It has longer for data, as if that went at this rate.
const BYTES_A_SECOND_MIN: u64 = 128 << 10;

/// Its clones run out together.
#[derive(Clone, Default)]
pub struct Patience(Arc<OnceLock<String>>);

impl Patience {
    pub fn check(&self) -> io::Result<()> {
        self.0.get().map_or(Ok(()), |why| Err(io::Error::other(why.clone())))
    }

    /// Has another thread do work that moves about so many bytes. The work is dropped there too, with all that it holds.
    pub fn wait_for<T: Send + 'static>(
        &self,
        bytes: u64,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (this, (sender, answer)) = (self.clone(), mpsc::channel());
        crate::threads::start(move || drop(sender.send(this.check().and_then(|()| work()))))?;
        self.check()?;
        let limit = ANSWER_WAIT_MAX + Duration::from_secs(bytes / BYTES_A_SECOND_MIN);
        answer.recv_timeout(limit).unwrap_or_else(|_| {
            Err(io::Error::other(self.0.get_or_init(|| format!("it gave no answer in {limit:?}")).clone()))
        })
    }

    pub fn hold<T: Send + 'static>(&self, value: T) -> Held<T> {
        Held { value: Some(value), patience: self.clone() }
    }
}

/// Something that is open in the cache, so that even closing it may never end.
pub struct Held<T: Send + 'static> {
    /// `None` once some work on it has failed.
    value: Option<T>,
    patience: Patience,
}

impl<T: Send + 'static> Held<T> {
    pub fn with<R: Send + 'static>(
        &mut self,
        bytes: u64,
        work: impl FnOnce(&mut T) -> io::Result<R> + Send + 'static,
    ) -> io::Result<R> {
        let mut value = self.value.take().ok_or(io::ErrorKind::BrokenPipe)?;
        let (result, value) = self.patience.wait_for(bytes, move || Ok((work(&mut value)?, value)))?;
        self.value = Some(value);
        Ok(result)
    }

    pub fn spend<R: Send + 'static>(
        mut self,
        bytes: u64,
        work: impl FnOnce(T) -> io::Result<R> + Send + 'static,
    ) -> io::Result<R> {
        let value = self.value.take().ok_or(io::ErrorKind::BrokenPipe)?;
        self.patience.wait_for(bytes, move || work(value))
    }
}

impl<T: Send + 'static> Drop for Held<T> {
    fn drop(&mut self) {
        if let Some(value) = self.value.take() {
            _ = self.patience.wait_for(0, move || {
                drop(value);
                Ok(())
            });
        }
    }
}
