//! Drives a root's [`Hold`] on its run. Only a run with its state in object storage can be taken over.

use super::control::Flag;
use super::reception::Reception;
use super::{Root, root_id};
use crate::driver::Driver;
use offshoot_commands::GuardLease;
use offshoot_core::{FailureKind, Input, Leases, Outcome, Replaceable, Request, Settings, Status};
use offshoot_custody::{Answer, Certainty, Hold, Word};
use offshoot_run::cancels::{Cancel, CancelNote};
use offshoot_run::pulses::{self, PULSE_LIFE, Pulse, Pulses, Silence};
use offshoot_run::take_overs;
use offshoot_storage::{Ownership, Store};
use offshoot_treatment::Fault;
use parking_lot::Mutex;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

/// How long a root that has failed anyway asks whether it was replaced.
const LAST_PATIENCE: Duration = Duration::from_secs(1);
const RETURN_LOOK_PERIOD: Duration = Duration::from_millis(500);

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
    hold: Hold,
}

impl Lookout {
    pub fn machine(&self) -> Option<u64> {
        self.pulses.as_ref().map(|pulses| pulses.machine)
    }

    /// Call it before this root is noted in its local folder. It has that folder's lock, so the last one there has exited.
    pub fn replaceable(&self, root: &Root, run_id: &str, has_commands: bool) -> Option<Replaceable> {
        root.store.can_be_taken_over().then(|| Replaceable {
            held_until: self.hold.until(),
            has_commands,
            dead_root: offshoot_run::residence::last_incarnation(&root.state, run_id).map(root_id),
        })
    }

    fn word(&self) -> Word {
        let word = |bulletin| take_overs::word(bulletin, &self.state, self.machine(), &self.hold);
        self.bulletin.as_deref().map_or(Word::Nothing, word)
    }
}

fn prefix_of(state: &str) -> &str {
    state.rsplit_once('/').unwrap_or_default().0
}

/// Takes cancels from other folders and machines.
pub struct Letterbox {
    note: Option<CancelNote>,
    reception: Reception,
    is_served: bool,
    /// It is locked while it answers.
    answer: Mutex<Option<Cancel>>,
    /// The core has a cancel from here, and is about to hear that the store is back.
    is_delivering: Flag,
}

impl Letterbox {
    pub fn new(root: &Root, run_id: &str, is_served: bool) -> Self {
        let answer = root.inherited_cancel.is_some().then_some(Cancel::Heard).into();
        let own_note = || CancelNote::of(&root.place, run_id, root.store.incarnation());
        Self {
            note: root.inherited_cancel.clone().or_else(own_note),
            reception: root.reception.clone(),
            is_served,
            answer,
            is_delivering: Flag::default(),
        }
    }

    fn look(&self, patience: Duration) {
        let Some(note) = &self.note else { return };
        let Some(mut answer) = self.answer.try_lock().filter(|answer| answer.is_none()) else { return };
        if note.read(patience) == Some(Cancel::Asked) {
            if !self.is_served {
                drop(self.reception.ask(Request::Cancel));
            }
            note.answer(*answer.insert(if self.is_served { Cancel::Refused } else { Cancel::Heard }));
        }
    }

    /// Whether the core is due a cancel. `None` if the store doesn't say.
    fn has_cancel(&self, patience: Duration) -> Option<bool> {
        let note = self.note.as_ref().filter(|_| !self.is_served && !self.reception.is_cancelled());
        note.map_or(Some(false), |note| note.is_asked_within(patience))
    }

    fn close(&self, status: Status) {
        let is_heard = || self.reception.is_cancelled() && *self.answer.lock() == Some(Cancel::Heard);
        self.note.iter().filter(|_| is_heard()).for_each(|note| note.answer(Cancel::Ended(status)));
    }
}

#[derive(Clone)]
pub struct Watch {
    store: Arc<Store>,
    driver: Driver,
    letterbox: Arc<Letterbox>,
    lease: Duration,
    /// How long it holds still, at most.
    deadline: Duration,
    loss: Arc<OnceLock<Loss>>,
    pub holds_still: Flag,
}

impl Watch {
    pub fn new(store: Arc<Store>, driver: Driver, letterbox: Letterbox, settings: &Settings) -> Self {
        let (lease, deadline) = (Hold::new(settings.lease, Duration::ZERO).lease(), settings.policy.deadline);
        Self {
            store,
            driver,
            letterbox: letterbox.into(),
            lease,
            deadline,
            loss: Arc::default(),
            holds_still: Flag::default(),
        }
    }

    /// Call it before the core journals anything. It blocks if the machine's last pulse is old.
    /// The root began to take the run at `taken_at`.
    pub fn lookout(&self, state: String, bulletin: Option<PathBuf>, taken_at: Duration) -> Lookout {
        let may_use_pulses = self.lease <= PULSE_LIFE;
        let pulses = bulletin.as_ref().filter(|_| may_use_pulses).and_then(|it| Pulses::open(prefix_of(&state), it));
        let pulse = pulses.as_ref().and_then(|pulses| self.recent_pulse(pulses, self.lease / 4));
        let hold = Hold::new(self.lease, pulse.map_or(taken_at, |pulse| pulse.time.min(taken_at)));
        Lookout { state, bulletin, pulses: pulse.and(pulses), hold }
    }

    fn recent_pulse(&self, pulses: &Pulses, patience: Duration) -> Option<Pulse> {
        pulses.recent(self.lease / 8, patience)
    }

    /// For a successor. Its core waits for less than a lease if the store bears the silence out.
    pub fn tell_of_silence(&self, runtime: &Handle, lookout: &Lookout, silence: Silence) {
        let (driver, state) = (self.driver.clone(), lookout.state.clone());
        runtime
            .spawn_blocking(move || driver.hand_in(pulses::confirm(prefix_of(&state), &silence).map(Input::LastPulse)));
    }

    /// Returns when the core has ended. It must never wait for that, nor for the store, so both are left to threads of the
    /// core's `runtime`.
    pub async fn keep(self, runtime: Handle, leases: Leases, guard: GuardLease, mut lookout: Lookout) {
        let ((answered, mut answers), mut has_warned) = (mpsc::unbounded_channel(), false);
        loop {
            let pause = lookout.hold.next_look().saturating_sub(offshoot_os::now());
            let (answer, held_until) = (tokio::time::timeout(pause, answers.recv()).await, lookout.hold.until());
            if self.driver.has_ended() {
                return;
            }
            if let Ok(Some(answer)) = answer {
                lookout.hold.on_answer(offshoot_os::now(), answer);
            } else if lookout.hold.look(offshoot_os::now(), lookout.word()) {
                let (watch, pulses, answered) = (self.clone(), lookout.pulses.clone(), answered.clone());
                runtime.spawn_blocking(move || watch.ask(pulses.as_ref(), |answer| _ = answered.send(answer)));
            }
            let (hold, now) = (&lookout.hold, offshoot_os::now());
            let is_store_back = || self.letterbox.is_delivering.load(SeqCst) || !answers.is_empty();
            let is_impatient =
                || self.letterbox.reception.is_cancelled() && !is_store_back() || offshoot_s3::limits::is_ending();
            self.holds_still.store(hold.time_unsure().is_some(), Relaxed);
            let loss = match (hold.certainty(now), hold.time_unsure()) {
                (Certainty::Lost, _) => Some(Loss::Replaced),
                (Certainty::Unsure, Some(time)) if time >= self.deadline || is_impatient() => Some(Loss::OutOfTouch),
                (Certainty::Unsure, Some(_)) if !std::mem::replace(&mut has_warned, true) => {
                    let news = "the run's state is out of reach, so the run holds still until the store is back";
                    runtime.spawn_blocking(move || crate::warn(news));
                    None
                }
                _ => None,
            };
            if let Some(loss) = loss {
                return self.stop(loss);
            }
            if hold.until() > held_until {
                let (was_unsure, renewals) = (leases.is_unsure(now), leases.hold_run_until(now, hold.until()));
                // The renewer does nothing before the core runs.
                renewals.until.into_iter().for_each(|until| guard.extend(until));
                self.driver.renewer().renew(|_, _| renewals);
                if was_unsure {
                    let driver = self.driver.clone();
                    runtime.spawn_blocking(move || driver.hand_in([Input::Tick]));
                }
            }
        }
    }

    /// It gives no answer after a lease. The time of one is that of a pulse, if it has any.
    fn ask(&self, pulses: Option<&Pulses>, answer: impl FnOnce(Answer)) {
        // An answer lets a root that holds still go on, so a cancel must come before it.
        let has_cancel =
            if self.holds_still.load(Relaxed) { self.letterbox.has_cancel(self.lease) } else { Some(false) };
        let began = offshoot_os::now();
        let time = pulses.map_or(Some(began), |pulses| Some(self.recent_pulse(pulses, self.lease / 2)?.time));
        let time_left = || self.lease.saturating_sub(offshoot_os::now() - began);
        match self.store.ownership(time_left()) {
            Ownership::Ours => {
                if has_cancel == Some(true) {
                    self.letterbox.is_delivering.store(true, SeqCst);
                    drop(self.letterbox.reception.ask(Request::Cancel));
                }
                time.filter(|_| has_cancel.is_some()).map(Answer::OursAfter).map(answer);
                self.letterbox.is_delivering.store(false, SeqCst);
                self.letterbox.look(self.lease);
            }
            Ownership::Replaced | Ownership::Doubled => answer(Answer::Fenced),
            Ownership::Unknown => {}
        }
    }

    /// Whether the run is still this root's. If not, its core is stopped where it stands, and starts nothing more.
    pub fn confirm(&self) -> bool {
        while !self.driver.has_ended() {
            let loss = match self.store.ownership(self.lease) {
                Ownership::Ours => return true,
                Ownership::Replaced => Loss::Replaced,
                Ownership::Doubled => Loss::Doubled,
                Ownership::Unknown if offshoot_s3::limits::is_ending() => Loss::OutOfTouch,
                Ownership::Unknown => {
                    std::thread::sleep(RETURN_LOOK_PERIOD);
                    continue;
                }
            };
            self.stop(loss);
            break;
        }
        false
    }

    fn stop(&self, loss: Loss) {
        self.loss.get_or_init(|| loss);
        self.driver.abandon(None);
    }

    /// For a root that has done all that it will. It has no status to give if it has lost the run.
    pub fn answer_cancel(&self, status: Option<Status>) {
        status.into_iter().for_each(|status| self.letterbox.close(status));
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
        if !gives_up() {
            crate::warn(
                "the run's state is out of reach, so the run has stopped. It carries on when the store is back",
            );
        }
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
