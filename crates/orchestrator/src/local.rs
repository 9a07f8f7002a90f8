//! The orchestrator that a run starts for itself.

use crate::backend::process::{LocalBackend, Processes};
use crate::scheduler::Scheduler;
use crate::server::{Gate, Server};
use crate::{Dormitory, LocalOptions, transport};
use std::io;
use std::net::Ipv4Addr;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

/// Serves on loopback, with a random token, until it is dropped. Close its clients first: dropping it leaves their
/// engines to stop by their leases.
pub struct Local {
    url: String,
    token: String,
    server: JoinHandle<()>,
}

impl Local {
    /// The runtime needs its I/O and time drivers.
    pub fn start(runtime: &Handle, options: LocalOptions) -> io::Result<Self> {
        let _context = runtime.enter();
        let listener = offshoot_os::listen((Ipv4Addr::LOCALHOST, 0).into())?;
        let url = format!("tcp://{}", listener.local_addr()?);
        let token = transport::random_secret()?;
        let (sender, reports) = tokio::sync::mpsc::unbounded_channel();
        let processes =
            Processes::new(options.engine_command.clone(), Default::default(), options.scratch.clone(), None, sender)?;
        let mut scheduler = Scheduler::new(&options, LocalBackend(processes, None));
        let dormitory = Dormitory::on_loopback(&token);
        scheduler.dormitory = Some(dormitory.clone());
        let server = Server::new(scheduler, true);
        let gate = Gate {
            token: token.clone(),
            tls: None,
            hosts: None,
            desk: None,
            dormitory,
            opened: Some(std::time::Instant::now()),
        };
        let server = runtime.spawn(server.run(listener, reports, gate));
        Ok(Self { url, token, server })
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn token(&self) -> &str {
        &self.token
    }
}

impl Drop for Local {
    fn drop(&mut self) {
        self.server.abort();
    }
}
