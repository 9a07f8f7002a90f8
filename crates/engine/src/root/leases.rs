//! The thread on which the root accepts connections and renews leases. Nothing on it may wait for the core.

use std::io;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// Dropping it ends the thread.
pub struct LeaseThread {
    pub runtime: Handle,
    _alive: oneshot::Sender<()>,
}

impl LeaseThread {
    pub fn start() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, (alive, dropped)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new().name("leases".into()).spawn(move || _ = runtime.block_on(dropped))?;
        Ok(Self { runtime: handle, _alive: alive })
    }
}
