//! The thread on which an engine accepts connections and renews leases. Nothing on it may wait for the core.

use crate::driver::Wiring;
use crate::network::Outgoing;
use offshoot_commands::GuardLease;
use offshoot_core::{Leases, Renewals, Time};
use offshoot_link::Sender;
use parking_lot::Mutex;
use std::io;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// The shortest wait between two ticks. Before the core runs, a tick changes nothing.
const TICK_PERIOD_MIN: Time = Time::from_millis(5);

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

/// Carries out renewals for as long as the core runs.
#[derive(Default)]
pub struct Renewer(Mutex<Option<(Leases, Sender, GuardLease)>>);

impl Renewer {
    pub fn start(&self, wiring: &Wiring) {
        *self.0.lock() = Some((wiring.core.leases(), Sender::clone(&wiring.network), wiring.runner.lease()));
    }

    /// Once it has returned, nothing is renewed.
    pub fn stop(&self) {
        self.0.lock().take();
    }

    pub fn renew(&self, decide: impl FnOnce(&Leases, Time) -> Renewals) {
        let Some((leases, network, guard)) = &*self.0.lock() else { return };
        let Renewals { messages, until } = decide(leases, offshoot_os::now());
        until.into_iter().for_each(|until| guard.extend(until));
        for (to, message) in messages {
            Outgoing::new(to, &message, &mut Default::default()).send(network);
        }
    }

    pub async fn keep_time(&self, leases: Leases) {
        while let Some(due) = leases.poll_timeout() {
            tokio::time::sleep(due.saturating_sub(offshoot_os::now()).max(TICK_PERIOD_MIN)).await;
            self.renew(Leases::tick);
        }
    }
}
