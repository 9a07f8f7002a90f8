//! An engine that an orchestrator started. If it is orphaned, its process may lie dormant and become another.

use crate::driver::{Driver, Ending, Wiring};
use crate::folders::Shortcut;
use crate::leases::LeaseThread;
use crate::network::Outgoing;
use crate::network::{Bootstrap, FLUSH_WAIT_MAX};
use crate::process::Process;
use crate::tapes::{Mailbox, Tapes};
use crate::{commands, questions};
use offshoot_cache::Chunks;
use offshoot_commands::{FolderLine, Runner};
use offshoot_core::{Engine, EngineId, Input, Setup};
use offshoot_folders::Host;
use offshoot_graph::{Confinement, Lack};
use offshoot_link::Network;
use offshoot_orchestrator::{Posting, Ticket};
use offshoot_storage::Store;
use offshoot_treatment::Registry;
use parking_lot::Mutex;
use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::watch;

const JOBS_WAIT_MAX: Duration = Duration::from_secs(1);
const JOBS_POLL_PERIOD: Duration = Duration::from_millis(5);

/// Gives a registry whose sources and sinks are those of this store.
type Treatments<'a> = &'a dyn Fn(Arc<Store>) -> Registry;

/// Serves the ticket's run until it is released, and removes its scratch folder. Gives the reason if it stopped
/// because it was cut off. The process must then exit, which ends any treatment that is still blocked.
pub fn run_child(ticket: &Ticket, treatments: Treatments<'_>) -> io::Result<Option<String>> {
    let bootstrap = read_bootstrap(&ticket.bootstrap)?;
    confinement(ticket, &bootstrap).into_iter().for_each(offshoot_storage::confinement::confine);
    offshoot_os::lead_own_session();
    ticket.hold_scratch()?;
    offshoot_filetree::mark_own(&ticket.scratch)?;
    let _sole = occupy(&ticket.scratch)?;
    // Without one, `disk` is only measured.
    let own_disk = ticket.disk.and_then(|bytes| offshoot_commands::make_own_disk(&ticket.scratch, bytes).ok());
    let mut process = Process::start()?;
    let leases = LeaseThread::start()?;
    // Without it, only an engine that its supervisor started directly can be drained.
    let _signature = offshoot_os::sign(&ticket.scratch.join(Ticket::SIGNATURE_FILE));
    let (signalled, stop_signals) = watch::channel(0);
    process.on_stop_signal(move |_| signalled.send_modify(|count| *count += 1));
    let (runtime, (mailbox, folder_line)) = (process.runtime().clone(), Default::default());
    let orphaned =
        Child { runtime, leases, ticket, own_disk, treatments, mailbox, folder_line, stop_signals }.serve(bootstrap);
    _ = offshoot_filetree::remove_tree(&ticket.scratch);
    orphaned
}

/// A host that isolates does so for any run, and chooses what sandboxes see of it.
fn confinement(ticket: &Ticket, bootstrap: &Bootstrap) -> Option<Confinement> {
    let of_run = bootstrap.confinement.clone();
    ticket.exposed.clone().map(|exposed| Confinement { exposed, ..of_run.clone().unwrap_or_default() }).or(of_run)
}

/// Whether this process has just the rights that a later root gives. Its own can't be changed.
fn has_same_rights(given: Option<Confinement>) -> bool {
    match (offshoot_storage::confinement::current(), given) {
        (Some(own), Some(given)) => own.grants_the_same_as(&given),
        (own, given) => own.is_none() && given.is_none(),
    }
}

/// An engine that is started twice on one machine must leave the first one's folder alone.
fn occupy(scratch: &Path) -> io::Result<File> {
    let file = File::create(scratch.join("occupied"))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => Err(io::Error::other("it is running already")),
        _ => Ok(file),
    }
}

/// What outlasts each engine that this process is.
struct Child<'a> {
    runtime: Handle,
    leases: LeaseThread,
    ticket: &'a Ticket,
    own_disk: Option<std::path::PathBuf>,
    treatments: Treatments<'a>,
    mailbox: Arc<Mailbox>,
    /// To the present root.
    folder_line: Arc<Mutex<Option<FolderLine>>>,
    stop_signals: watch::Receiver<u64>,
}

/// What a stop signal means here.
fn leave(grace: Duration) -> Input {
    /// For word to reach the parent and the root, and for the engine to end.
    const NOTICE_MARGIN: Duration = Duration::from_secs(2);
    let notice = std::env::var(Ticket::NOTICE_VARIABLE).ok().and_then(|it| it.parse().ok()).map(Duration::from_millis);
    notice.map_or(Input::Leave, |notice| Input::LeaveWithin(notice.saturating_sub(grace + NOTICE_MARGIN)))
}

/// Without this, its lease runs out all the same.
async fn hear_of_roots_exit(mark: std::path::PathBuf, driver: Driver) {
    let Ok(mut nudges) = offshoot_os::Nudges::listen() else { return };
    while !mark.exists() {
        nudges.next().await;
    }
    driver.hand_in([Input::RootGone]);
}

fn read_bootstrap(bytes: &[u8]) -> io::Result<Bootstrap> {
    postcard::from_bytes(bytes)
        .map_err(|_| io::Error::other("the ticket's `bootstrap` isn't what a run gave its orchestrator"))
}

impl Child<'_> {
    fn serve(&self, mut bootstrap: Bootstrap) -> io::Result<Option<String>> {
        let (mut engine, mut driver_folder) = (self.ticket.engine, self.ticket.scratch.clone());
        let mut kept = None;
        loop {
            offshoot_os::set_umask(bootstrap.umask);
            let store = Store::detached();
            let driver = Driver::new(&driver_folder, store.clone(), bootstrap.membership.memory_bytes);
            let (runner, tapes) = kept.map_or_else(|| self.start_runner(&bootstrap, &driver), Ok)?;
            let grace = bootstrap.membership.settings.grace;
            runner.keep_checkpoints(questions::checkpoint_line(&driver, Some(bootstrap.root)));
            let (core, network) = self.join(engine, bootstrap, &driver, &runner, store, &driver_folder)?;
            let core = if tapes.is_some() { core.with_recorder() } else { core };
            let (ending, Wiring { core, network, runner, mut tapes, .. }) =
                self.run(engine, &driver, grace, Wiring { core, network, runner, tapes, root: None });
            let Ending::Exit { orphaned, rests, last_word } = ending else {
                unreachable!("only the root finishes a run")
            };

            tapes.take_if(|tapes| {
                (orphaned.is_none() && !rests) || !tapes.has_tokens() || *self.stop_signals.borrow() > 0
            });
            let is_root_gone = orphaned.is_some() && Ticket::orphan_mark(&self.ticket.scratch, engine).exists();
            let flush_wait = if is_root_gone { Duration::ZERO } else { FLUSH_WAIT_MAX };
            let stop = async {
                match &mut tapes {
                    Some(tapes) => tapes.freeze(&runner).await,
                    None => runner.shutdown(orphaned.is_none()).await,
                }
                if let Some((to, message)) = last_word {
                    Outgoing::new(to, &message, &mut Default::default()).send(&network);
                    network.flush(flush_wait).await;
                }
            };
            self.runtime.block_on(async { tokio::join!(stop, network.flush(flush_wait)) });
            let Some(mut tapes) = tapes else { return Ok(orphaned) };

            drop((core, network));
            _ = offshoot_filetree::remove_tree(&driver_folder.join("spool"));
            let Some(posting) = self.runtime.block_on(self.lie_dormant(engine, &driver, &runner, &mut tapes)) else {
                self.runtime.block_on(runner.shutdown(false));
                return Ok(orphaned);
            };
            (engine, bootstrap) = (posting.engine, read_bootstrap(&posting.bootstrap)?);
            if !has_same_rights(confinement(self.ticket, &bootstrap)) {
                self.runtime.block_on(runner.shutdown(false));
                return Ok(orphaned);
            }
            (driver_folder, kept) = (self.ticket.scratch.join(format!("engine-{engine}")), Some((runner, Some(tapes))));
            offshoot_os::create_private_dir(&driver_folder)?;
        }
    }

    fn start_runner(&self, bootstrap: &Bootstrap, driver: &Driver) -> io::Result<(Runner, Option<Tapes>)> {
        let (Bootstrap { membership, commands, slots, locale, .. }, scratch) = (bootstrap, &self.ticket.scratch);
        let (settings, mailbox, driver) = (&membership.settings, self.mailbox.clone(), driver.clone());
        let is_recorded = self.ticket.badge.is_some() && cfg!(target_os = "linux");
        let new_tapes =
            || Tapes::new(&self.runtime, self.ticket.engine, settings, scratch.join("tapes"), mailbox.clone());
        let tapes = is_recorded.then(new_tapes);
        let events = move |id, event| match is_recorded {
            true => mailbox.post_event(id, event),
            false => driver.hand_in_event(id, event),
        };
        let runner = commands::runner(&self.runtime, events, commands.as_ref().unwrap_or(scratch), settings.grace)?;
        let runner = runner.with_lease_runtime(self.leases.runtime.clone()).with_memory(membership.memory_bytes);
        runner.set_locale(locale.clone());
        self.own_disk.iter().for_each(|disk| runner.work_on(disk.clone()));
        if std::env::var_os(Lack::MOVES_VARIABLE).is_some() {
            // To its run this is a crash like any other. The guard kills its commands, and the host removes its folder.
            runner.on_shortage(|lack, why| {
                _ = writeln!(io::stderr(), "an engine leaves this host, since a command's result was void: {why}");
                std::process::exit(lack.exit_code())
            });
        }
        let above = scratch.parent().filter(|above| above.parent().is_some()).map(Path::to_owned);
        let base = slots.clone().or(above);
        let store = base.as_deref().map(crate::blobs::cache_copies).unwrap_or_default();
        let bases = base.into_iter().chain([scratch.clone()]).collect();
        let present = self.folder_line.clone();
        let line: FolderLine = Arc::new(move |step, request, is_wanted| {
            let line = present.lock().clone().expect("an engine has a root before it has a command");
            line(step, request, is_wanted)
        });
        let (run, deadline) = (settings.step_seed, settings.policy.deadline);
        runner.keep_folders(Host { bases, store, memory_bytes: membership.memory_bytes, run, deadline }, line);
        Ok((runner, tapes))
    }

    fn join(
        &self,
        engine: EngineId,
        bootstrap: Bootstrap,
        driver: &Driver,
        runner: &Runner,
        store: Arc<Store>,
        scratch: &Path,
    ) -> io::Result<(Engine, Network)> {
        let (sender, root) = (driver.clone(), bootstrap.root);
        store.connect_to_root(move |message| sender.send_to_store(root, message));
        *self.folder_line.lock() = Some(questions::folder_line(driver, Some(root), Some(Shortcut::new(store.clone()))));
        let (network, me) = bootstrap.membership.join(
            (&self.runtime, &self.leases.runtime),
            driver,
            engine,
            self.ticket.listen,
            Some(root),
        )?;
        let base = bootstrap.slots.as_deref().or(self.ticket.scratch.parent().filter(|above| above.parent().is_some()));
        crate::blobs::connect((&self.runtime, driver, runner), &bootstrap, me, base, store.clone());
        let (copies, shortcut) =
            (base.map(crate::blobs::cache_copies).unwrap_or_default(), Shortcut::new(store.clone()));
        driver.read_hits_with(Chunks::new(copies, move |entry, range| shortcut.read(entry.url.as_ref()?, range)));
        let setup = Setup {
            me,
            pid: std::process::id(),
            host_name: self.ticket.host_name.clone(),
            nonce: getrandom::u64()?,
            settings: bootstrap.membership.settings,
            registry: (self.treatments)(store),
            make_mask: crate::masking::make_mask,
            archive: crate::archive::in_folder(scratch),
            scratch: scratch.into(),
        };
        Ok((Engine::child(setup, root, offshoot_os::now()), network))
    }

    fn run(&self, engine: EngineId, driver: &Driver, grace: Duration, wiring: Wiring) -> (Ending, Wiring) {
        let (signalled, mut signals) = (driver.clone(), self.stop_signals.clone());
        let relay = self.runtime.spawn(async move {
            while signals.changed().await.is_ok() {
                signalled.hand_in([leave(grace)]);
            }
        });
        let orphaning =
            self.runtime.spawn(hear_of_roots_exit(Ticket::orphan_mark(&self.ticket.scratch, engine), driver.clone()));
        let (renewed, leases) = (driver.clone(), wiring.core.leases());
        let clock = self.leases.runtime.spawn(async move { renewed.renewer().keep_time(leases).await });
        self.mailbox.set_driver(Some(driver.clone()));
        let ended = driver.run(wiring);
        self.mailbox.set_driver(None);
        relay.abort();
        orphaning.abort();
        clock.abort();
        ended
    }

    async fn lie_dormant(
        &self,
        engine: EngineId,
        driver: &Driver,
        runner: &Runner,
        tapes: &mut Tapes,
    ) -> Option<Posting> {
        let is_irreplaceable = tapes.is_irreplaceable();
        let woken = async {
            // Only the end of the process could stop a treatment that is still at work for the engine that was.
            let jobs = async {
                while !driver.is_idle() {
                    tokio::time::sleep(JOBS_POLL_PERIOD).await;
                }
            };
            tokio::time::timeout(JOBS_WAIT_MAX, jobs).await.ok()?;
            self.ticket.badge.as_ref()?.wait(engine, is_irreplaceable).await.ok()
        };
        let mut signals = self.stop_signals.clone();
        tokio::select! {
            biased;
            _ = signals.changed() => None,
            () = tapes.run_out(runner) => None,
            posting = woken => posting,
        }
    }
}
