//! Drives a child's [`Recorder`], which stands between each of its cores and its one runner.

mod clips;

use crate::commands;
use crate::driver::Driver;
use clips::{ClipFiles, FreshClips};
use offshoot_commands::Runner;
use offshoot_core::{
    Clip, CommandOrder, DORMANCY_MAX, Digests, Input, Recorder, RecorderAction, Settings, TapeLimits, Time,
};
use offshoot_fleet::RunnerId;
use offshoot_graph::{CommandEvent, Piece};
use parking_lot::Mutex;
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc};

const OFFER_AFTER: Duration = Duration::from_secs(2);
const RESULT_WORK_MIN: Duration = Duration::from_millis(250);
const RESULTS_MAX: usize = 256;
/// A command that prints this many times faster than settling would copy gives its chance up, after its allowance.
/// At that rate a tape takes about 2% of a core.
const RATE_OVER_SETTLING: u64 = 4;
const ALLOWANCE_BYTES: u64 = 2 << 20;
const TAPED_BYTES_MAX: u64 = 8 << 30;
/// This part of the stream buffer's size stays in memory, and as much again may wait for the disk. The ends of
/// logs take as much at most.
const FRESH_PARTS: u64 = 32;

enum News {
    Event(u64, CommandEvent, Digests),
    Replayed(Clip, Option<Vec<Piece>>),
    Written,
}

enum DiskJob {
    Write(FreshClips),
    Replay(Clip),
    Remove(Range<Clip>),
}

/// Takes the runner's events from any thread, and loses none between one core and the next.
#[derive(Default)]
pub struct Mailbox {
    /// An attempt has only a few events outstanding, which bounds them. With them, the driver that is to take them.
    state: Mutex<(Vec<News>, Option<Driver>)>,
    /// Raised in that driver's place.
    arrived: Notify,
}

impl Mailbox {
    pub fn post_event(&self, attempt: u64, event: CommandEvent) {
        let digests = Digests::of_output(&event);
        self.post(News::Event(attempt, event, digests));
    }

    pub fn set_driver(&self, driver: Option<Driver>) {
        self.state.lock().1 = driver;
    }

    fn driver(&self) -> Option<Driver> {
        self.state.lock().1.clone()
    }

    fn post(&self, news: News) {
        self.state.lock().0.push(news);
        self.driver().map_or_else(|| self.arrived.notify_one(), |driver| driver.hand_in([]));
    }
}

pub struct Tapes {
    recorder: Recorder,
    mailbox: Arc<Mailbox>,
    /// For the present core.
    inputs: VecDeque<Input>,
    fresh: FreshClips,
    fresh_bytes_max: u64,
    disk: mpsc::UnboundedSender<DiskJob>,
    writes: usize,
    /// The attempts that have clips on the disk.
    written: BTreeSet<u64>,
    /// Their reads wait while the disk is behind.
    held_reads: Vec<(u64, CommandOrder)>,
    /// The end of the present core's lease. From then on no attempt is offered, since the guard has killed it.
    pub offers_until: Time,
}

impl Tapes {
    pub fn new(runtime: &Handle, id: RunnerId, settings: &Settings, folder: PathBuf, mailbox: Arc<Mailbox>) -> Self {
        let limits = TapeLimits {
            offer_after: offshoot_os::supervise::may_freeze_commands().then_some(OFFER_AFTER),
            result_work_min: RESULT_WORK_MIN,
            results_max: RESULTS_MAX,
            allowance_bytes: ALLOWANCE_BYTES,
            bytes_a_second: settings.limits.copy_bytes_a_worked_second.saturating_mul(RATE_OVER_SETTLING),
            bytes_max: settings.limits.spool_bytes.min(TAPED_BYTES_MAX),
            log_bytes_max: settings.limits.buffer_bytes / FRESH_PARTS,
            log_time: settings.lease * 2,
            dormancy: DORMANCY_MAX,
        };
        let (disk, jobs) = mpsc::unbounded_channel();
        runtime.spawn(work_on_disk(ClipFiles::new(folder), jobs, mailbox.clone()));
        let (inputs, fresh, writes, written, held_reads) = Default::default();
        let (recorder, fresh_bytes_max) = (Recorder::new(id, limits), settings.limits.buffer_bytes / FRESH_PARTS);
        Self {
            recorder,
            mailbox,
            inputs,
            fresh,
            fresh_bytes_max,
            disk,
            writes,
            written,
            held_reads,
            offers_until: Time::MAX,
        }
    }

    /// Takes what is in the mailbox, and does what is due.
    pub fn catch_up(&mut self, now: Time, runner: &Runner) {
        let all = std::mem::take(&mut self.mailbox.state.lock().0);
        for news in all {
            match news {
                News::Event(attempt, event, digests) => {
                    // They serve only the input that comes next.
                    if !digests.is_empty() {
                        self.follow(runner);
                        self.inputs.push_back(Input::Digests(digests));
                    }
                    self.recorder.on_event(now, attempt, event);
                }
                News::Replayed(clip, pieces) => self.recorder.on_replayed(now, clip, pieces),
                News::Written => self.writes -= 1,
            }
        }
        if self.due() <= now && now < self.offers_until {
            self.recorder.tick(now);
        }
        self.follow(runner);
    }

    pub fn order(&mut self, now: Time, id: u64, order: CommandOrder, runner: &Runner) {
        self.recorder.on_order(now, id, order);
        self.follow(runner);
    }

    pub fn poll_input(&mut self) -> Option<Input> {
        self.inputs.pop_front()
    }

    pub fn due(&self) -> Time {
        self.recorder.poll_timeout()
    }

    pub fn has_tokens(&self) -> bool {
        self.recorder.has_tokens()
    }

    pub fn is_irreplaceable(&self) -> bool {
        self.recorder.is_irreplaceable()
    }

    /// The core has exited as an orphan. Returns once every command is frozen or gone.
    pub async fn freeze(&mut self, runner: &Runner) {
        runner.freeze().await;
        self.offers_until = Time::MAX;
        self.recorder.on_orphaned(offshoot_os::now());
        self.follow(runner);
        self.inputs.clear();
    }

    /// Stands in for a core. Returns when nothing is left that could be thawed.
    pub async fn run_out(&mut self, runner: &Runner) {
        loop {
            self.catch_up(offshoot_os::now(), runner);
            self.inputs.clear();
            if !self.has_tokens() {
                return;
            }
            // A timer doesn't count a suspend.
            _ = tokio::time::timeout(Duration::from_secs(1), self.mailbox.arrived.notified()).await;
        }
    }

    fn follow(&mut self, runner: &Runner) {
        while let Some(action) = self.recorder.poll_action() {
            match action {
                RecorderAction::Order { attempt, order: order @ CommandOrder::Read { .. } }
                    if self.is_disk_behind() && self.written.contains(&attempt) =>
                {
                    self.held_reads.push((attempt, order));
                }
                RecorderAction::Order { attempt, order } => commands::run(runner, attempt, order),
                RecorderAction::Input(input) => self.inputs.push_back(input),
                RecorderAction::Record(clip, pieces) => {
                    self.fresh.add(clip, pieces);
                    if self.fresh.bytes() > self.fresh_bytes_max {
                        self.write_fresh();
                    }
                }
                RecorderAction::Replay(clip) => match self.fresh.find(clip) {
                    Some(pieces) => self.recorder.on_replayed(offshoot_os::now(), clip, Some(pieces)),
                    None => _ = self.disk.send(DiskJob::Replay(clip)),
                },
                RecorderAction::Trim(first) => self.remove(Clip { number: 0, ..first }..first),
                RecorderAction::Protect { attempt } => runner.protect(attempt, true),
                RecorderAction::Erase { attempt } => {
                    runner.protect(attempt, false);
                    let first = |attempt| Clip { attempt, output: 0, number: 0 };
                    self.remove(first(attempt)..first(attempt + 1));
                    self.written.remove(&attempt);
                }
                // The runner has frozen all that are protected.
                RecorderAction::Freeze { .. } => {}
                RecorderAction::Thaw { attempt } => runner.thaw(attempt),
            }
        }
        if !self.is_disk_behind() {
            self.held_reads.drain(..).for_each(|(attempt, order)| commands::run(runner, attempt, order));
        }
    }

    fn remove(&mut self, clips: Range<Clip>) {
        self.fresh.remove(clips.clone());
        if self.written.contains(&clips.start.attempt) {
            _ = self.disk.send(DiskJob::Remove(clips));
        }
    }

    fn is_disk_behind(&self) -> bool {
        self.writes > 1
    }

    fn write_fresh(&mut self) {
        self.written.extend(self.fresh.attempts());
        self.writes += 1;
        _ = self.disk.send(DiskJob::Write(std::mem::take(&mut self.fresh)));
    }
}

async fn work_on_disk(mut files: ClipFiles, mut jobs: mpsc::UnboundedReceiver<DiskJob>, mailbox: Arc<Mailbox>) {
    while let Some(job) = jobs.recv().await.filter(|_| !jobs.is_closed()) {
        let mailbox = mailbox.clone();
        let work = tokio::task::spawn_blocking(move || {
            match job {
                DiskJob::Write(fresh) => {
                    files.write(fresh);
                    mailbox.post(News::Written);
                }
                DiskJob::Replay(clip) => mailbox.post(News::Replayed(clip, files.read(clip))),
                DiskJob::Remove(clips) => files.remove(clips),
            }
            files
        });
        let Ok(same) = work.await else { return };
        files = same;
    }
}
