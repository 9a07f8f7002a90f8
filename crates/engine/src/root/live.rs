//! Puts a root together, and takes it apart in the order that leaves nothing behind.

use super::checkpoints::Checkpoints;
use super::events::{EventFile, Line, OwnTime, Totals};
use super::interruption::{self, Interruption};
use super::logs::{LogInput, LogWriter};
use super::ownership::{Letterbox, Loss, Watch};
use super::records::Records;
use super::reporting::{self, Notice, Outbox, Report};
use super::standing::{self, Standing};
use super::{Finish, Launch, Orchestrator, Ports, Refused, Root, Scratch, journal};
use crate::commands;
use crate::driver::{Driver, Ending, Wiring};
use crate::intermittent::{self, Sender};
use crate::leases::LeaseThread;
use crate::masking::with_earlier_secrets;
use crate::network::{Bootstrap, FLUSH_WAIT_MAX, Membership};
use offshoot_cache::{Custody, Dispatcher, Hooks, Patron};
use offshoot_core::{Engine, Input, JournalOrder, MainEnding, Outcome, Run, Setup, Status};
use offshoot_custody::Hold;
use offshoot_graph::{CommandOption, Op, Program};
use offshoot_link::RunKeys;
use offshoot_orchestrator::{Client, Local, LocalOptions, RunNames};
use offshoot_os::Stderr;
use offshoot_run::Error;
use offshoot_run::cache::PastFile;
pub use offshoot_run::has_effects;
use offshoot_run::term::Term;
use offshoot_storage::Store;
use offshoot_treatment::Fault;
use std::io;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

/// How long a root that is to end waits for a pipe to take its last events.
const LAST_EVENTS_WAIT: Duration = Duration::from_secs(5);

/// Of `--log-limit`, for the events in the state folder of a run that may never end.
const EVENTS_SHARE: u64 = 16;

/// What runs beside the root's core.
pub struct Live {
    driver: Driver,
    local: Option<Local>,
    interruption: Interruption,
    run_id: String,
    term: Option<Term>,
    writers: Writers,
    ownership: Watch,
    standing: Standing,
    leases: LeaseThread,
    secrets: Vec<bytes::Bytes>,
    /// How the run had ended before this root, if it had.
    told: String,
    is_served: bool,
    /// The URL of the state, if the root reports there.
    reports_to: Option<String>,
    has_finally: bool,
    /// Commands' outputs may then hold one, so a success leaves none in the state.
    has_secrets: bool,
    has_login: bool,
    may_return: bool,
    past: Option<PastFile>,
    /// Otherwise it is written only for long items.
    is_past_due: bool,
    /// What earlier roots have used.
    earlier: Totals,
    checkpoints: Option<Arc<Checkpoints>>,
}

/// The results of the threads that write the run's record.
struct Writers {
    journal: mpsc::Receiver<()>,
    log: mpsc::Receiver<Result<(), Fault>>,
    /// Of the state's file, and of any copy.
    events: Vec<mpsc::Receiver<()>>,
}

impl Live {
    pub fn start(root: &mut Root, launch: Launch, scratch: &Scratch) -> Result<(Self, Wiring), Refused> {
        let Launch { name, program, arguments, registry, base, mut settings, memory_bytes, seed, listen, .. } = launch;
        let (runtime, incarnation) = (&root.process.runtime().clone(), root.store.incarnation());
        let id = super::root_id(incarnation);
        let folder = scratch.folder.join(format!("root-{incarnation}"));
        // The outer mark covers each engine's folder before that has its own.
        let marked = offshoot_filetree::mark_own(&scratch.folder).and_then(|()| offshoot_filetree::mark_own(&folder));
        marked.map_err(cannot(&format!("make `{}`", scratch.folder.display())))?;
        root.store.set_secrets(launch.secrets.clone());
        root.store.set_source_starts(offshoot_lang::source_starts(&program, &arguments));
        root.store.check_commits_out_in(folder.clone());
        root.store.set_spool_quota(settings.limits.spool_bytes);
        settings.has_outside_orchestrator = !matches!(launch.orchestrator, Orchestrator::Local(_));
        if root.store.can_be_taken_over() {
            // Commands may run for as long as the hold, and a successor outwaits only the lease.
            settings.lease = Hold::new(settings.lease, root.taken_at).lease();
        }
        settings.root_seed = offshoot_os::random_id();
        let has_effects = has_effects(&program);
        if offshoot_run::may_mix_attempts(&program, &registry) {
            root.store.outdate_copies_with_each_output();
        }
        let was_sealed = root.store.has_seal().map_err(Error::of_fault)?;
        if has_effects
            || was_sealed
            || offshoot_storage::PipeReader::of(&program, None).exists
            || launch.cache.reuses.is_some()
            // An earlier root may have left frozen commands.
            || (incarnation > 1 && settings.has_outside_orchestrator)
        {
            let is_a_copy = offshoot_s3::limits::within(settings.timeout, || root.store.is_a_copy(has_effects));
            settings.is_state_a_copy = is_a_copy.map_err(Error::of_fault)?;
            settings.is_seal_broken = was_sealed && settings.is_state_a_copy;
        }

        let driver = Driver::new(&folder, root.store(), memory_bytes);
        let listener = driver.clone();
        let events = move |id, event| listener.hand_in_event(id, event);
        let runner = commands::runner(runtime, events, scratch.commands.as_ref().unwrap_or(&folder), settings.grace)
            .map_err(cannot("find this program's file"))?
            .with_memory(memory_bytes);
        runner.set_locale(launch.locale.clone());
        let store_base = launch.host_scratch.unwrap_or_else(|| scratch.slots());
        let host_store = crate::blobs::cache_copies(&store_base);
        let host = offshoot_folders::Host {
            bases: vec![scratch.slots(), folder.clone()],
            store: host_store.clone(),
            memory_bytes,
            run: settings.step_seed,
            deadline: settings.policy.deadline,
        };
        runner.keep_folders(host, crate::questions::folder_line(&driver, None, None));
        runner.keep_checkpoints(crate::questions::checkpoint_line(&driver, None));
        if launch.is_served {
            root.store.note_served();
        }
        let own_id = (launch.release >= offshoot_graph::Release::V0_6).then_some(&*launch.id);
        let checkpoints = Arc::new(Checkpoints::new(&root.place, own_id));
        let has_checkpoints = has_command_with(&program, &[CommandOption::Checkpoint]);
        let membership = Membership { keys: RunKeys::generate(), settings: settings.clone(), memory_bytes };
        let leases = LeaseThread::start().map_err(cannot("start a thread"))?;
        let (network, me) = membership
            .join((runtime, &leases.runtime), &driver, id, Some(listen), None)
            .map_err(cannot(&format!("listen on {listen}")))?;
        let is_local = matches!(launch.orchestrator, Orchestrator::Local(_));
        let (commands, slots) = (scratch.commands.clone().filter(|_| is_local), is_local.then(|| scratch.slots()));
        let store_scope = crate::blobs::scope(&launch.cache);
        let bootstrap = Bootstrap {
            root: me,
            store_scope,
            membership,
            commands,
            slots,
            locale: launch.locale.clone(),
            umask: launch.umask,
            confinement: offshoot_storage::confinement::current().cloned(),
        };
        let called = launch.kept_turn.as_ref().map(|turn| (turn.comeback.needs.clone(), turn.age));
        let names =
            RunNames { name, id: launch.id.clone(), root: launch.root_name, called, began_at: root.store.began_at() };
        crate::blobs::connect((runtime, &driver, &runner), &bootstrap, me, Some(&store_base), root.store());
        let (client, local) = connect(runtime, &driver, launch.orchestrator, names, &bootstrap, &scratch.folder)
            .map_err(cannot("use the orchestrator"))?;

        let size_of = |path: &[u8]| {
            let path = base.join(offshoot_os::path_from_bytes(path));
            offshoot_storage::confinement::check_path(&path).ok()?;
            Some(path.metadata().ok()?.len())
        };
        let mut forecast =
            if settings.single { Default::default() } else { offshoot_fleet::forecast(&program, &arguments, &size_of) };
        let mut nodes = program.graphs.iter().flat_map(|graph| &graph.nodes);
        let (can_forecast_learn, has_items) =
            (forecast.can_learn(), nodes.any(|it| matches!(it.op, offshoot_graph::Op::Each { .. })));
        let past = launch.past.filter(|_| can_forecast_learn || has_items);
        past.iter().for_each(|past| forecast.recall(past.load()));
        let is_past_due = can_forecast_learn || !forecast.past().items.is_empty();
        let hidden = with_earlier_secrets(launch.secrets, launch.secret_history, &root.store, launch.ended.is_some())?;
        let secrets = Vec::from_iter(hidden.values().cloned());
        let (state, incarnation) = (&root.state, incarnation.into());
        let custody = match root.store.can_be_taken_over() {
            _ if settings.is_state_a_copy => Custody::Copied,
            true => Custody::Shared,
            false => Custody::Sole,
        };
        let patron = Patron {
            custody,
            host_store,
            memory_bytes,
            locale: launch.locale,
            umask: launch.umask,
            secrets: &secrets,
            incarnation,
            state,
            scratch: folder.clone(),
        };
        let cache = open_cache(launch.cache, patron, &driver, root);
        driver.read_hits_with(cache.chunks());
        let images = super::images::ImageFinder::new(runtime, &settings, launch.ignores_images);
        let letterbox = Letterbox::new(root, &launch.id, launch.is_served);
        let ownership = Watch::new(root.store(), driver.clone(), letterbox, &settings);
        let state_url = root.place.to_string_lossy().into_owned();
        let lookout = ownership.lookout(state_url, launch.bulletin.clone(), root.taken_at);
        let has_commands = settings.single || offshoot_run::local_command(&program).is_some();
        let replaceable = lookout.replaceable(root, &launch.id, has_commands);
        let setup = Setup {
            me,
            pid: std::process::id(),
            host_name: None,
            nonce: getrandom::u64().map_err(std::io::Error::other).map_err(cannot("get random bytes"))?,
            settings,
            registry,
            make_mask: crate::masking::make_mask,
            archive: crate::archive::in_folder(&folder),
            scratch: folder,
        };
        let records = root.records.take().map(Records::read).transpose().map_err(cannot("copy the journal"))?;
        let is_endless = program.may_be_endless();
        let (has_finally, has_secrets) = (program.finally.is_some(), !secrets.is_empty());
        if has_finally && secrets.iter().any(|secret| secret == offshoot_graph::UNKNOWN_SECRET) {
            crate::warn("a secret has changed and the run's key is missing, so all that `finally` logs is masked");
        }
        let told = launch.ended.as_ref().map(|ended| ended.message.clone()).unwrap_or_default();
        let has_login = launch.was_given_login;
        let may_be_resumed = launch.is_served && launch.ended.is_none();
        let interruption = Interruption::new(may_be_resumed.then(|| root.place.clone()), root.reception.clone());
        let cancelled = root.reception.is_cancelled().then(|| Outcome::new(Status::Cancelled, "the run was cancelled"));
        // The root's own commands can outlast its last pulse by more than a lease.
        let machine = lookout.machine().filter(|_| offshoot_run::local_command(&program).is_none());
        let run = Run {
            program,
            arguments,
            secrets: hidden,
            records: Box::new(records.into_iter().flatten()),
            forecast,
            seed,
            ended: launch.ended.or(cancelled),
            last_ending: interruption::last_ending(&root.store)?,
            succession: launch.root_name.map(|name| offshoot_core::Succession {
                incarnation: root.store.incarnation(),
                name,
                exited: launch.exited_roots,
                machine,
            }),
        };
        let mut core = Engine::root_as(setup, run, replaceable, offshoot_os::now())?;
        if may_be_resumed {
            core.allow_parking(launch.kept_turn.map(|turn| turn.comeback));
        }
        if let Some(silence) = launch.silences.iter().find(|it| Some(it.last.machine) == core.last_roots_machine()) {
            ownership.tell_of_silence(runtime, &lookout, *silence);
        }
        if let Some(dependence) = core.dependence() {
            root.store.set_dependence(Box::new(move |sink, step| dependence.holds(sink, step)));
        }

        // A service keeps the echo in a file, so the limit is for that too.
        let log_writer = LogWriter::open(&root.state, launch.log_bytes_max, launch.is_served);
        let log_writer = log_writer.map_err(cannot("write in the state folder"))?;
        let mut log_writer = log_writer.timed().hiding(&secrets).for_state_at(&root.place);
        let mut events = root.presence().events.try_clone().map_err(cannot("write in the state folder"))?;
        let mut events_copy = launch.events;
        if is_endless {
            let (served, events_bytes_max) = (launch.service_folder.as_deref(), launch.log_bytes_max / EVENTS_SHARE);
            log_writer = log_writer.rolling(launch.log_bytes_max, served.map(|it| Report::Stderr.path(it)));
            events = events.rotated(Root::events_path(&root.state), events_bytes_max);
            if let Some(folder) = served {
                events_copy = events_copy.map(|copy| copy.rolling(Report::Events.path(folder), launch.log_bytes_max));
            }
        }
        let earlier = Totals::of_state(&root.state).map_err(cannot("read the run's events"))?;
        let reports_to = launch.outbox.as_ref().map(|_| root.place.to_string_lossy().into_owned());
        if let Some((folder, state)) = launch.outbox.as_ref().zip(reports_to.as_ref()).filter(|_| incarnation > 1) {
            let outbox = Outbox::for_root(folder, state, root.store.incarnation());
            outbox.and_then(|it| log_writer.follow_earlier_roots(it)).map_err(cannot("start reporting"))?;
        }
        if reports_to.is_some() {
            log_writer = log_writer.reported();
        }
        let numbering = log_writer.numbering.clone();
        let standing = Standing::new(launch.group, root.reception.clone());
        if launch.is_served && launch.bulletin.is_none() {
            let store = root.store();
            root.repeat(standing::LOOK_PERIOD, move || {
                standing::exit_if_displaced(&store);
                Some(standing::LOOK_PERIOD)
            });
        }
        let events_copy = events_copy.map(|copy| root.events.add_copy(copy, &root.state)).transpose();
        let events_copy = events_copy.map_err(cannot("write the run's events"))?;
        let (writers, journal, log) = Writers::start(
            root,
            &driver,
            (&ownership, &interruption, standing.clone()),
            (events, events_copy),
            log_writer,
            launch.echo,
        )
        .map_err(cannot("write in the state folder"))?;
        if root.store.can_be_taken_over() {
            leases.runtime.spawn(ownership.clone().keep(runtime.clone(), core.leases(), runner.lease(), lookout));
        }
        mark_as_begun(root, has_finally || launch.is_served)?;
        // An heir names itself and then looks for a record, so one of the two sees the other.
        if let Some(term) = launch.term.as_ref().filter(|_| incarnation == 1)
            && term.has_heir().map_err(Error::of)?
        {
            return Err(Refused::taken_over());
        }
        offshoot_run::residence::note_root(&root.place, &launch.id, root.store.incarnation(), launch.is_served)
            .map_err(cannot("write in the state folder"))?;
        if let Some((folder, state)) = launch.outbox.zip(reports_to.as_ref()) {
            start_reporting(root, &folder, state, listen, &ownership).map_err(cannot("start reporting"))?;
        }
        root.events.add(Line::RootStarted { engine: id });
        let ports =
            Ports::new((cache, checkpoints.clone()), client, images, root.events.clone(), journal, log, numbering);
        Ok((
            Self {
                driver,
                local,
                interruption,
                run_id: launch.id,
                term: launch.term,
                writers,
                ownership,
                standing,
                leases,
                secrets,
                told,
                is_served: launch.is_served,
                reports_to,
                has_finally,
                has_secrets,
                has_login,
                may_return: launch.may_return,
                past,
                is_past_due,
                earlier,
                checkpoints: has_checkpoints.then_some(checkpoints),
            },
            Wiring { core, network, runner, tapes: None, root: Some(ports) },
        ))
    }

    pub fn run(self, root: &mut Root, wiring: Wiring, scratch: &Scratch, timeout_at: Option<Instant>) -> Finish {
        let Self {
            driver,
            local,
            interruption,
            run_id,
            term,
            writers,
            ownership,
            standing,
            leases: _leases,
            secrets,
            told,
            is_served,
            reports_to,
            has_finally,
            has_secrets,
            has_login,
            may_return,
            past,
            is_past_due,
            earlier,
            checkpoints,
        } = self;
        root.reception.connect(driver.clone(), root.store(), is_served);

        let recording = root.process.runtime().spawn(earlier.keep_recording(driver.clone(), root.events.clone()));
        let (ending, Wiring { core, network, runner, root: ports, .. }) = driver.run(wiring);
        recording.abort();
        standing::exit_if_displaced(&root.store);
        let own = if let Ending::Finish(outcome) = ending { Some(outcome) } else { None };
        // With a `finally`, this was asked before it could start.
        own.iter().filter(|_| !has_finally).for_each(|outcome| _ = interruption.judge(outcome));
        let own = own.or(interruption.found().map(|(_, outcome)| outcome));
        let mut loss = ownership.loss(own.as_ref(), may_return);
        // The store may not have it, so the next root is told through the local folder.
        let failure = core.standing_failure().filter(|_| loss == Some(Loss::OutOfTouch));
        let failure = failure.map(|outcome| Outcome { is_recalled: true, ..outcome.clone() });
        let has_failed = failure.is_some();
        let outcome = failure.or(loss.map(Loss::outcome)).or(own);
        let outcome = outcome.expect("only a loss or an interruption stops a root's core");
        let OwnTime { seconds: engine_seconds, kinds } = core.engine_time_by_kind(offshoot_os::now()).into();
        let (mut outcome, added_engine_seconds) = earlier.complete(Outcome { engine_seconds, ..outcome });
        standing.explain(&mut outcome);
        if let Some(loss) = loss {
            reporting::fall_silent(loss == Loss::Replaced);
        }
        let was_success = outcome.status == Status::Succeeded;
        if !was_success {
            offshoot_s3::limits::stop_waiting();
        }
        let (client, cache) = ports.expect("this is the root").into_parts();
        let engines = async {
            network.flush(FLUSH_WAIT_MAX).await;
            drop(network);
            match (&local, loss) {
                (Some(_), _) => client.close().await,
                (None, Some(_)) => client.abandon(),
                (None, None) => client.leave().await,
            }
        };
        let awaits_store = may_return && loss == Some(Loss::OutOfTouch);
        let close_control = async |is_due: bool| {
            if is_due {
                root.presence().control.close().await;
            }
        };
        root.process
            .runtime()
            .block_on(async { tokio::join!(runner.shutdown(loss.is_none()), engines, close_control(!awaits_store)) });
        drop(local);
        let mut returns = false;
        if awaits_store {
            root.reception.disconnect();
            let impatience = || match timeout_at {
                _ if root.reception.is_cancelled() => Some((Status::Cancelled, "was cancelled")),
                Some(time) if time <= Instant::now() => Some((Status::OverLimit, "reached its --timeout")),
                _ => None,
            };
            let standing_loss = ownership.await_store(&root.place, || impatience().is_some());
            root.process.runtime().block_on(close_control(true));
            match (standing_loss, impatience()) {
                (Some(Loss::Replaced), _) => {
                    (loss, outcome.message) = (standing_loss, Loss::Replaced.outcome().message)
                }
                (_, Some(_)) if has_failed => {}
                (_, Some((status, how))) => {
                    (outcome.status, outcome.message) =
                        (status, format!("the run {how} while its state was out of reach"));
                }
                _ => returns = standing_loss.is_none(),
            }
        } else if loss == Some(Loss::OutOfTouch) && root.reception.is_cancelled() && !has_failed && !is_served {
            outcome.status = Status::Cancelled;
            outcome.message = "the run was cancelled while its state was out of reach".into();
        }
        let is_confidential = has_secrets || has_login || root.store.has_read_login();
        cache.close(outcome.status != Status::Succeeded || !is_confidential);
        let is_whole = outcome.status == Status::Succeeded && root.store.incarnation() == 1;
        let mut experience = core.experience(is_whole);
        experience.iter_mut().for_each(offshoot_fleet::Past::forget_short_items);
        let experience = experience.filter(|it| is_past_due || !it.items.is_empty());
        if let Some(Err(error)) = past.zip(experience).map(|(file, past)| file.save(past)) {
            crate::warn(format!("cannot keep this run's durations in the cache: {error}"));
        }

        let logged = join(writers.log);
        // What is staged may be the next root's by now.
        let finished = if loss.is_some() {
            Ok(())
        } else {
            join(writers.journal);
            // Without it, the next root only waits. After any other ending, the journal may have failed.
            let last_record = core.record_before_finally().filter(|_| outcome.status == Status::Cancelled);
            last_record.into_iter().for_each(|record| _ = root.store.append(&record, true));
            root.store.finish(outcome.status == Status::Succeeded)
        };
        if let (Status::Succeeded, Err(fault)) = (outcome.status, finished.and(logged)) {
            let Outcome { status, message, kind, .. } = fault.into();
            // All that bears on the outputs was settled before `finally` was told of the success.
            if has_finally { crate::warn(message) } else { outcome = Outcome { status, message, kind, ..outcome } }
        }
        if was_success && !has_finally {
            interruption.judge(&outcome);
        }
        let interrupted = interruption.found().filter(|_| loss.is_none());
        let owes_finally = interrupted.is_some() || has_failed && loss == Some(Loss::OutOfTouch);
        let cause = interrupted.and_then(|(cause, _)| cause);
        outcome.message = crate::masking::masked_ending(outcome.message, &told, &secrets);
        // The service sends what is left after a failure.
        _ = reporting::send();
        if let Some(Err(error)) = checkpoints.filter(|_| outcome.status == Status::Succeeded).map(|all| all.clear()) {
            crate::warn(format!("cannot remove the commands' checkpoints: {error}"));
        }
        if outcome.status == Status::Succeeded && is_confidential {
            super::conclusion::replace_records(&root.store, &root.place, &root.state, &outcome);
        }
        if outcome.status == Status::Succeeded
            && let Err(error) =
                offshoot_run::success::note(&root.place, &run_id, Some(root.store.incarnation()), &outcome)
        {
            crate::warn(format!("cannot tell other machines that the run has succeeded: {error}"));
        }
        if matches!(outcome.status, Status::Succeeded | Status::Cancelled) {
            scratch.end_earlier_engines();
        }
        scratch.remove();
        // A root that is only out of touch leaves a run that hasn't failed interrupted, so that a service resumes it.
        if (loss != Some(Loss::OutOfTouch) || has_failed)
            && let Err(error) = (offshoot_run::Ending {
                added_engine_seconds,
                refusal: (loss == Some(Loss::Replaced)).then_some(offshoot_run::Refusal::Replaced),
                ..offshoot_run::Ending::now(outcome.clone(), cause, owes_finally)
            })
            .save(&root.state, is_served)
        {
            crate::warn(format!("cannot record how the run ended: {error}"));
            returns &= !has_failed;
        }
        root.events.close((!returns).then(|| outcome.clone()), added_engine_seconds, kinds);
        for writer in &writers.events {
            while writer.recv_timeout(LAST_EVENTS_WAIT) == Err(mpsc::RecvTimeoutError::Timeout)
                && !Stderr::is_out_of_patience()
            {}
        }
        if let Some(state) = reports_to.filter(|_| loss.is_none()) {
            _ = reporting::send().and_then(|()| Notice::Ended(outcome.clone()).post(&state, root.store.incarnation()));
        }
        // Last, since another replica may call the run over as soon as it sees this.
        if let Some(Err(error)) = term.filter(|_| loss.is_none() && !owes_finally).map(|term| term.end(&outcome)) {
            crate::warn(format!("cannot tell standbys that the run has ended: {error}"));
        }
        let has_ended = has_failed || outcome.status == Status::Cancelled;
        if has_ended && has_finally && !is_served && loss == Some(Loss::OutOfTouch) {
            let (why, state) = (Loss::OutOfTouch.outcome().message, root.place.display());
            outcome.message += &format!(
                "\n`finally` did not finish: {why}. Once the store is back, `offshoot cancel {state}` runs it"
            );
            outcome.is_finally_unfinished = true;
        }
        ownership.answer_cancel(loss.is_none().then_some(outcome.status));
        if returns {
            Finish::Return { incarnation: root.store.incarnation(), again: core.unspent_again() }
        } else {
            Finish::Ended(outcome)
        }
    }
}

impl Writers {
    fn start(
        root: &Root,
        driver: &Driver,
        (ownership, interruption, standing): (&Watch, &Interruption, Standing),
        (file, copy): (EventFile, Option<EventFile>),
        log_writer: LogWriter,
        echo: Box<dyn io::Write + Send>,
    ) -> io::Result<(Self, Sender<JournalOrder>, Sender<LogInput>)> {
        let ((orders, order_queue), (printed, printed_queue)) = (intermittent::channel(), intermittent::channel());
        let (store, events) = (root.store(), root.events.clone());

        let (ownership, interruption) = (ownership.clone(), interruption.clone());
        let (unsent, unread) = (events.clone(), events.clone());
        // What a commit covers never runs again, so no later root would write its log or its events.
        let report = move || {
            unsent.flush();
            reporting::send().map_err(|error| write_fault("reports", &error))
        };
        let journal = spawn("journal", driver, |driver| async move {
            let answering = driver.clone();
            let conclude = |id, ending, health| {
                unread.stop_waiting_for_reader();
                conclude(&driver, &store, (&ownership, &interruption), id, ending, health);
            };
            let answer = move |inputs| answering.hand_in(inputs);
            journal::write(&store, order_queue, answer, conclude, report, || standing.check()).await;
        })?;
        let log = spawn("log", driver, |driver| async move {
            let saved = |ids: Vec<u64>, place| {
                reporting::note_write();
                driver.hand_in(ids.into_iter().map(|id| Input::Logged { id, place }));
            };
            let failed = |error: &io::Error| driver.hand_in([Input::Fault(write_fault("log", error))]);
            log_writer.run(printed_queue, echo, saved, failed).await.map_err(|error| write_fault("log", &error))
        })?;
        let failed = |driver: &Driver, error| match driver.has_ended() {
            true => crate::warn(format!("cannot write the run's last events: {error}")),
            false => driver.hand_in([Input::Fault(write_fault("events", &error))]),
        };
        let own = spawn("events", driver, |driver| async move {
            events.hold_back(driver.clone());
            events.write_to(file, |error| failed(&driver, error)).await;
        });
        let copier = copy.map(|copy| {
            let events = root.events.clone();
            spawn(
                "events copy",
                driver,
                |driver| async move { events.write_copy(copy, |error| failed(&driver, error)) },
            )
        });
        let events = [own].into_iter().chain(copier).collect::<io::Result<_>>()?;
        Ok((Self { journal, log, events }, orders, printed))
    }
}

fn start_reporting(
    root: &mut Root,
    folder: &Path,
    state: &str,
    listen: std::net::IpAddr,
    watch: &Watch,
) -> io::Result<()> {
    let control = &mut root.presence.as_mut().expect("a root appears before it runs").control;
    let endpoint =
        root.process.runtime().block_on(control.listen_for_other_machines(listen, watch.holds_still.clone()))?;
    let work = reporting::start(Outbox::for_root(folder, state, root.store.incarnation())?, Notice::Live(endpoint));
    root.repeat(reporting::IDLE_PERIOD, || {
        reporting::catch_up();
        Some(reporting::IDLE_PERIOD)
    });
    intermittent::spawn("reporting", work).map(drop)
}

/// Lets `finally` start, once the ending is journalled. A success may first wait for a reader of `stdout`.
fn conclude(
    driver: &Driver,
    store: &Arc<Store>,
    (ownership, interruption): (&Watch, &Interruption),
    id: u64,
    ending: Box<MainEnding>,
    health: Result<(), Fault>,
) {
    let (store, ownership, interruption) = (store.clone(), ownership.clone(), interruption.clone());
    let work = move |driver: Driver| {
        let main = driver.with_wiring(|wiring| wiring.core.outcome_before_finally().cloned()).flatten();
        if main.is_some_and(|main| interruption.judge(&main)) {
            return driver.abandon(None);
        }
        let note = || interruption::note_ending(&store, Some(&ending));
        let result = match ending.outcome.status {
            Status::Succeeded => health.and_then(|()| store.confirm_success()).and_then(|()| note()),
            _ if note().is_err_and(|fault| interruption.defer(&ending.outcome, fault)) => return driver.abandon(None),
            // A journal that is broken for good must not keep `finally` from running.
            _ => Ok(()),
        };
        store.begin_clean_up();
        if ownership.confirm() {
            driver.hand_in([Input::Journalled { id, result }]);
        }
    };
    let apart = work.clone();
    if spawn("conclude", driver, |driver| async { apart(driver) }).is_err() {
        work(driver.clone());
    }
}

/// After a power loss from here on, the folder says that the run was interrupted, and not that it last ended otherwise.
/// That it has begun at all `must_be_known` if it owes a `finally`, or if a service would begin it again.
fn mark_as_begun(root: &Root, must_be_known: bool) -> Result<(), Error> {
    if must_be_known {
        root.store.sync().map_err(Error::of_fault)?;
    }
    let mark = || {
        if offshoot_run::Ending::forget(&root.state)? || must_be_known {
            offshoot_os::sync_dir(&root.state)
        } else {
            Ok(())
        }
    };
    mark().map_err(cannot("write in the state folder"))
}

fn has_command_with(program: &Program, options: &[CommandOption]) -> bool {
    let mut ops = program.graphs.iter().flat_map(|graph| &graph.nodes).map(|node| &node.op);
    ops.any(|op| matches!(op, Op::Command(it) if options.iter().any(|&option| it.has(option))))
}

fn open_cache(settings: offshoot_cache::Settings, patron: Patron<'_>, driver: &Driver, root: &Root) -> Dispatcher {
    let (driver, events, same_events) = (driver.clone(), root.events.clone(), root.events.clone());
    let hooks = Hooks {
        event: Box::new(move |id, event| driver.hand_in_event(id, event)),
        missed: Box::new(move |name, reason| events.add(Line::CacheMissed { name, reason })),
        withheld: Box::new(move |name, reason| same_events.add(Line::FoldersWithheld { name, reason })),
        warn: crate::warn,
    };
    Dispatcher::new(settings, patron, hooks)
}

/// Neither the client nor a local orchestrator does anything before the first order.
fn connect(
    runtime: &Handle,
    driver: &Driver,
    orchestrator: Orchestrator,
    names: RunNames,
    bootstrap: &Bootstrap,
    scratch: &Path,
) -> io::Result<(Client, Option<Local>)> {
    let (url, token, local) = match orchestrator {
        Orchestrator::Remote { url, token } => (url, token, None),
        Orchestrator::Local(options) => {
            let local = Local::start(runtime, LocalOptions { scratch: Some(scratch.into()), ..options })?;
            (local.url().into(), local.token().into(), Some(local))
        }
    };
    let grace = bootstrap.membership.settings.grace;
    let (driver, bootstrap) = (driver.clone(), postcard::to_stdvec(bootstrap).map_err(io::Error::other)?);
    let on_notice = Arc::new(move |notice| driver.hand_in([Input::Notice(notice)]));
    Ok((Client::connect(runtime, &url, &token, names, bootstrap, grace, on_notice)?, local))
}

fn spawn<F: Future<Output: Send> + Send + 'static>(
    name: &'static str,
    driver: &Driver,
    work: impl FnOnce(Driver) -> F,
) -> io::Result<mpsc::Receiver<F::Output>> {
    intermittent::spawn(name, work(driver.clone()))
}

fn join<T>(result: mpsc::Receiver<T>) -> T {
    result.recv().expect("a thread of the root has panicked")
}

fn cannot(action: &str) -> impl Fn(io::Error) -> Error {
    Error::cannot(action)
}

fn write_fault(what: &str, error: &io::Error) -> Fault {
    let message = format!("cannot write the run's {what}: {error}");
    offshoot_storage::fault_behind(error).unwrap_or(Fault::Failed)(message)
}
