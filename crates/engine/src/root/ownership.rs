//! Stops a root whose run may be another's by now. Only a run with its state in object storage can be taken over.

use crate::driver::Driver;
use offshoot_core::{FailureKind, Input, Leases, Outcome, Status};
use offshoot_run::pulses::{self, PULSE_LIFE, Pulse, Pulses, Silence};
use offshoot_run::take_overs::Bulletin;
use offshoot_storage::{Ownership, Store};
use offshoot_treatment::Fault;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::runtime::Handle;

/// No store could be relied on to answer within less.
const LEASE_MIN: Duration = Duration::from_secs(1);
/// How long a root that has failed anyway asks whether it was replaced.
const LAST_PATIENCE: Duration = Duration::from_secs(1);
const RETURN_LOOK_PERIOD: Duration = Duration::from_millis(500);
/// A store that can be read, but takes no pulse in this many quarters of a lease, is as good as away.
const PULSE_TRIES_MAX: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Loss {
    Replaced,
    Doubled,
    OutOfTouch,
}

impl Loss {
    pub fn outcome(self) -> Outcome {
        let message = match self {
            Self::Replaced => "another root has taken over the run, and carries it on",
            Self::Doubled => "another root, with a copy of the state folder, is writing this run's outputs",
            Self::OutOfTouch => {
                "the run's state couldn't be reached for a whole --lease, so this root stopped: another \
                may have been given the run"
            }
        };
        Outcome::new(Status::Failed, message)
    }
}

/// What a root's machine does for it.
pub struct Lookout {
    state: String,
    bulletin: Option<PathBuf>,
    /// If it has these, each lease of its own counts from one of them.
    pulses: Option<Pulses>,
    /// Its first counts from here.
    sure_at: Duration,
}

impl Lookout {
    pub fn machine(&self) -> Option<u64> {
        self.pulses.as_ref().map(|pulses| pulses.machine)
    }
}

fn prefix_of(state: &str) -> &str {
    state.rsplit_once('/').unwrap_or_default().0
}

#[derive(Clone)]
pub struct Watch {
    store: Arc<Store>,
    driver: Driver,
    lease: Duration,
    loss: Arc<OnceLock<Loss>>,
}

impl Watch {
    pub fn new(store: Arc<Store>, driver: Driver, lease: Duration) -> Self {
        Self { store, driver, lease: lease.max(LEASE_MIN), loss: Arc::default() }
    }

    /// Call it before the core journals anything. It blocks if the machine's last pulse is old.
    pub fn lookout(&self, state: String, bulletin: Option<PathBuf>, lease: Duration) -> Lookout {
        let may_use_pulses = (LEASE_MIN..=PULSE_LIFE).contains(&lease);
        let pulses = bulletin.as_ref().filter(|_| may_use_pulses).and_then(|it| Pulses::open(prefix_of(&state), it));
        let pulse = pulses.as_ref().and_then(|pulses| self.recent_pulse(pulses));
        let sure_at = pulse.map_or_else(offshoot_os::now, |pulse| pulse.time);
        Lookout { state, bulletin, pulses: pulse.and(pulses), sure_at }
    }

    fn recent_pulse(&self, pulses: &Pulses) -> Option<Pulse> {
        pulses.recent(self.lease / 8, self.lease / 4)
    }

    /// For a successor. Its core waits for less than a lease if the store bears the silence out.
    pub fn tell_of_silence(&self, runtime: &Handle, lookout: &Lookout, silence: Silence) {
        let (driver, state) = (self.driver.clone(), lookout.state.clone());
        runtime
            .spawn_blocking(move || driver.hand_in(pulses::confirm(prefix_of(&state), &silence).map(Input::LastPulse)));
    }

    /// Returns when the core has ended. It makes sure four times in a lease, and the rest of one is for the answer. The
    /// store is asked only if the bulletin doesn't vouch for the run, and on a thread of the core's `runtime`.
    ///
    /// A successor waits for one lease, so no engine is granted more than that from when this was last sure. It must
    /// therefore never wait for the core.
    pub async fn keep(self, runtime: Handle, leases: Leases, lookout: Lookout) {
        let machine = lookout.machine();
        let Lookout { state, bulletin, pulses, mut sure_at } = lookout;
        // Nothing says how long ago this root took the run, so the first answer is the store's.
        let (mut has_asked, period) = (false, self.lease / 4);
        loop {
            let renewals = leases.hold_run_until(offshoot_os::now(), sure_at.saturating_add(self.lease));
            self.driver.renewer().renew(|_, _| renewals);
            tokio::time::sleep((sure_at + period).saturating_sub(offshoot_os::now())).await;
            if self.driver.has_ended() {
                return;
            }
            let bulletin = bulletin.as_deref().filter(|_| has_asked).and_then(Bulletin::read);
            if let Some(time) = bulletin.and_then(|it| it.vouches(&state, machine, sure_at, offshoot_os::now())) {
                sure_at = time;
                continue;
            }
            let (watch, pulses) = (self.clone(), pulses.clone());
            let Ok(Some(time)) = runtime.spawn_blocking(move || watch.make_sure(pulses.as_ref())).await else { return };
            (sure_at, has_asked) = (sure_at.max(time), true);
        }
    }

    /// As [`Self::confirm`]. Gives a time, which is that of a pulse if it has any, after which the run was still this root's.
    fn make_sure(&self, pulses: Option<&Pulses>) -> Option<Duration> {
        let period = self.lease / 4;
        for _ in 0..PULSE_TRIES_MAX {
            let began = offshoot_os::now();
            let time = pulses.map_or(Some(began), |pulses| Some(self.recent_pulse(pulses)?.time));
            let asked_at = offshoot_os::now();
            let patience = period * 3 - period.min(asked_at - began);
            if !self.act_on(self.store.ownership(patience)) {
                return None;
            }
            match time {
                // The answer may then rest on a save that began before the question.
                Some(_) if offshoot_os::now() - asked_at >= patience * 9 / 10 => return Some(Duration::ZERO),
                Some(time) => return Some(time),
                None => std::thread::sleep((began + period).saturating_sub(offshoot_os::now())),
            }
        }
        self.act_on(Ownership::Unknown);
        None
    }

    /// Whether the run is still this root's. If not, its core is stopped where it stands, and starts nothing more.
    pub fn confirm(&self) -> bool {
        self.act_on(self.store.ownership(self.lease * 3 / 4))
    }

    fn act_on(&self, ownership: Ownership) -> bool {
        let loss = match ownership {
            Ownership::Ours => return true,
            Ownership::Replaced => Loss::Replaced,
            Ownership::Doubled => Loss::Doubled,
            Ownership::Unknown => Loss::OutOfTouch,
        };
        self.loss.get_or_init(|| loss);
        self.driver.abandon(None);
        false
    }

    /// `own` is how the core ended, if it did so by itself. A root that was replaced may fail in any way before it
    /// finds that out, as when its successor has published a file that it had staged.
    pub fn loss(&self, own: Option<&Outcome>, may_return: bool) -> Option<Loss> {
        let is_outage = own.is_some_and(|outcome| outcome.kind == FailureKind::Outage);
        match own.map(|outcome| outcome.status) {
            None => self.loss.get().copied(),
            Some(Status::Succeeded | Status::Cancelled) => None,
            Some(_) => match self.store.ownership(LAST_PATIENCE) {
                Ownership::Replaced => Some(Loss::Replaced),
                Ownership::Doubled => Some(Loss::Doubled),
                // With a long lease, a request gives up first.
                Ownership::Unknown if may_return && is_outage => Some(Loss::OutOfTouch),
                Ownership::Ours | Ownership::Unknown => None,
            },
        }
    }

    /// For a root that has stopped, since it was out of touch. It waits for as long as the store's trouble may pass, or until
    /// `gives_up`. Gives the loss that stands, or none if the run is still this root's.
    pub fn await_store(&self, state: &Path, gives_up: impl Fn() -> bool) -> Option<Loss> {
        crate::warn("the run's state is out of reach, so the run has stopped. It carries on when the store is back");
        while !gives_up() {
            match offshoot_storage::has_record(state).map(|_| self.store.ownership(self.lease)) {
                Ok(Ownership::Ours) => return None,
                Ok(Ownership::Replaced | Ownership::Doubled) => return Some(Loss::Replaced),
                Err(error) if !matches!(error.fault(), Fault::Outage(_)) => break,
                _ => std::thread::sleep(RETURN_LOOK_PERIOD),
            }
        }
        Some(Loss::OutOfTouch)
    }
}
