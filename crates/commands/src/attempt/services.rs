//! The programs that run beside a command: each is ready before the next starts, and they end in the opposite order.

use super::folder::Folder;
use super::image::Site;
use super::launch::{Launched, launch_at};
use super::output_pipes::OutputPipe;
use super::rivals::Rivals;
use super::{Attempt, KILLED, Step, trouble};
use crate::guard::{Exit, Process, TERMINATED_STATUS};
use crate::mask::Mask;
use crate::runner::lock;
use crate::script::{self, Author};
use bytes::Bytes;
use offshoot_filetree::Glob;
use offshoot_graph::{CommandOutcome, CommandOutput, Service};
use offshoot_os::file_identity;
use offshoot_os::supervise::{PipeReader, ServiceSign};
use std::fs::Metadata;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::SetOnce;
use tokio::task::JoinHandle;
use tokio::time::Instant;

/// How long a service has to be ready, unless the command has a `timeout`.
const READY_PATIENCE: Duration = Duration::from_secs(120);
const PROBE_PAUSE_MIN: Duration = Duration::from_millis(10);
const PROBE_PAUSE_MAX: Duration = Duration::from_millis(500);
const READ_BYTES_MAX: usize = 16 << 10;
/// Of what the last `ready` printed, for the message.
const SAID_BYTES_MAX: usize = 400;
/// These are none of the command's own steps, so they are given no input.
pub const SERVICE: usize = usize::MAX;
pub const PROBE: usize = usize::MAX - 1;

type Watch = JoinHandle<Step<Option<String>>>;

#[derive(Default)]
pub struct Services(Vec<(Arc<Signals>, Watch)>);

#[derive(Default)]
struct Signals {
    ready: SetOnce<()>,
    all_ready: SetOnce<()>,
    unwanted: SetOnce<()>,
    sign: SetOnce<ServiceSign>,
    /// When each of its outputs began to wait for the log, while it does.
    held_since: [Mutex<Option<Instant>>; 2],
}

impl Services {
    pub async fn start(&mut self, attempt: &Arc<Attempt>, folder: &Folder, pipes: &[OutputPipe]) -> Step<()> {
        let mut started = Vec::new();
        for service in &attempt.spec.services {
            let site = attempt.site_for(service, folder).await?;
            let (own, env, siblings) = (service.clone(), attempt.spec.env.clone(), started.clone());
            let rivals = Arc::new(attempt.resources.on_disk(move || Rivals::before_start(&own, &env, siblings)).await);
            let (signals, launched) =
                (Arc::<Signals>::default(), start(attempt, (folder, &site), pipes, service, Author::Service).await?);
            let pid = launched.pid;
            started.push(pid);
            let watch = tokio::spawn(watch(attempt.clone(), service.name.clone(), launched, signals.clone()));
            self.0.push((signals.clone(), watch));
            let sign = ServiceSign::put_up(rivals.kind, pid);
            _ = signals.sign.set(sign.map_err(|error| trouble("its service could not be made known", error))?);
            await_ready(attempt, (folder, &site), service, &signals, (rivals, pid)).await?;
            signals.ready.set(()).ok();
            check_substitutions(attempt, folder).await?;
        }
        self.0.iter().for_each(|(signals, _)| _ = signals.all_ready.set(()));
        Ok(())
    }

    /// Fails if one of them had ended by itself.
    pub async fn stop(self, attempt: &Attempt, folder: &Folder) -> Step<()> {
        let is_moot = self.0.is_empty() || attempt.abandoned.initialized();
        let mut result = if is_moot { Ok(()) } else { check_substitutions(attempt, folder).await };
        let gives_files = !is_moot && may_write_results(attempt);
        for (signals, watch) in self.0.into_iter().rev() {
            let stopped_at = if gives_files { attempt.next_tick(folder).await } else { Ok(0) };
            signals.unwanted.set(()).ok();
            let ended = async {
                let Some(flaw) = watch.await.unwrap_or(Err(KILLED))? else { return Ok(()) };
                attempt.has_cut_service.set(()).ok();
                if !attempt.spec.cache_folders.is_empty() && !is_moot {
                    attempt.say(&format!("[cache_folders: they are not saved, since {flaw}]")).await;
                }
                if gives_files { refuse_late_files(attempt, folder, stopped_at?, &flaw).await } else { Ok(()) }
            };
            result = ended.await.and(result);
        }
        result
    }
}

fn may_write_results(attempt: &Attempt) -> bool {
    attempt.spec.read[CommandOutput::Files as usize] || attempt.spec.pipes_read.contains(&true)
}

/// Many servers answer SIGTERM with some odd status. That counts only if a file which is given has changed meanwhile.
async fn refuse_late_files(attempt: &Attempt, folder: &Folder, stopped_at: i64, flaw: &str) -> Step<()> {
    let (spec, work) = (&attempt.spec, folder.work());
    let glob = Glob::kept_by_any([&spec.keep, &spec.keep_optional, &spec.emit]).map_err(CommandOutcome::Failed)?;
    let glob = Some(glob).filter(|_| spec.read[CommandOutput::Files as usize]);
    let pipes = spec.output_pipes.iter().zip(&spec.pipes_read).filter(|(_, is_read)| **is_read);
    let pipes = Vec::from_iter(pipes.map(|(name, _)| name.clone()));
    let is_late = move |metadata: &Metadata| file_identity(metadata).modified_ns >= stopped_at;
    let find_late = move || {
        let pipe = pipes.into_iter().find(|name| work.join(name).symlink_metadata().is_ok_and(|it| is_late(&it)));
        pipe.or_else(|| {
            let file = glob?.walk(work, None).flatten().find(|it| it.metadata.is_file() && is_late(&it.metadata))?;
            Some(String::from_utf8_lossy(&file.path).into())
        })
    };
    attempt.resources.on_disk(find_late).await.map_or(Ok(()), |file| {
        Err(CommandOutcome::Failed(format!(
            "{flaw}, so `{file}`, which was written meanwhile, may be cut off. Have it end with 0, or don't keep that file"
        )))
    })
}

async fn take_note(attempt: &Attempt, folder: &Folder, author: Author) -> Option<i64> {
    let work = folder.work();
    attempt.resources.on_disk(move || script::take_note(&work, author)).await
}

/// A service's shell would act on their failure only after its program, which doesn't end.
async fn check_substitutions(attempt: &Attempt, folder: &Folder) -> Step<()> {
    let failed = |status| format!("a `<(...)` or `>(...)` in one of its services ended with status {status}");
    let noted = take_note(attempt, folder, Author::Service).await;
    noted.map(failed).map(CommandOutcome::Failed).map_or(Ok(()), Err)
}

async fn start(
    attempt: &Attempt,
    (folder, site): (&Folder, &Site<'_>),
    pipes: &[OutputPipe],
    service: &Service,
    author: Author,
) -> Step<Launched> {
    let (program, step) = if author == Author::Probe { (&service.ready, PROBE) } else { (&service.run, SERVICE) };
    let failed = |why: &str| CommandOutcome::Failed(format!("its service `{}`: {why}", service.name));
    let argv = if program.is_script {
        script::argv(author, &program.argv[0], &attempt.spec.env)
    } else {
        Ok(program.argv.clone())
    };
    let argv = argv.map_err(|why| failed(&why))?;
    if argv.first().is_none_or(Bytes::is_empty) {
        return Err(failed("it names no program"));
    }
    launch_at(attempt, folder, site, pipes, step, &argv).await.map_err(|outcome| match outcome {
        CommandOutcome::Failed(why) => failed(&why),
        other => other,
    })
}

/// Logs what it prints until it is gone. One that ends by itself stops the command, unless that has shut it down.
/// Gives what was wrong with its end, if it was stopped.
async fn watch(attempt: Arc<Attempt>, name: String, launched: Launched, signals: Arc<Signals>) -> Step<Option<String>> {
    let (Launched { process, outputs, .. }, gone) = (launched, SetOnce::new());
    let supervise = async {
        let unwanted = async {
            tokio::select! { _ = signals.unwanted.wait() => {}, _ = attempt.abandoned.wait() => {} }
        };
        let ended = match run_until(&attempt, &process, unwanted).await {
            Ok(End::Stopped(exit)) if exit.outlasted_grace && !attempt.abandoned.initialized() => {
                killed(&attempt, &name).await.map(|()| None)
            }
            Ok(End::Stopped(Exit { has_stopped_reader: true, .. })) => {
                Ok(Some(format!("a pipeline's reader in its service `{name}` didn't end with its input")))
            }
            Ok(End::Stopped(Exit { status: 0 | TERMINATED_STATUS, .. })) => Ok(None),
            Ok(End::Stopped(Exit { status, .. })) => {
                Ok(Some(format!("its service `{name}` ended with status {status} after SIGTERM")))
            }
            Ok(End::Own(Exit { status: 0, cut_off: None, .. })) if signals.ready.initialized() => Ok(None),
            Ok(End::Own(Exit { status, .. })) => {
                let advice = if status == 0 { ". It must stay in the foreground" } else { "" };
                Err(CommandOutcome::Failed(format!("its service `{name}` ended with status {status}{advice}")))
            }
            Err(outcome) => Err(outcome),
        };
        gone.set(()).ok();
        ended.inspect_err(|outcome| match outcome {
            CommandOutcome::Failed(_) if signals.all_ready.initialized() && attempt.spec.goes_on_after(0) => {
                _ = attempt.service_failure.set(outcome.clone());
            }
            _ => _ = attempt.abandoned.set(()),
        })
    };
    tokio::join!(
        supervise,
        log(&attempt, &name, &outputs[0].pipe, &gone, &signals.held_since[0]),
        log(&attempt, &name, &outputs[1].pipe, &gone, &signals.held_since[1])
    )
    .0
}

/// What the service was writing may be cut off, so no file of the attempt's counts as whole.
async fn killed(attempt: &Attempt, name: &str) -> Step<()> {
    let why =
        format!("its service `{name}` was still running {:?} after SIGTERM, and was killed", attempt.resources.grace);
    attempt.has_cut_service.set(()).ok();
    if may_write_results(attempt) {
        return Err(CommandOutcome::Failed(format!(
            "{why}, so its files may be cut off. Have it end, or raise --grace"
        )));
    }
    attempt.say(&format!("[{why}]")).await;
    Ok(())
}

enum End {
    Own(Exit),
    Stopped(Exit),
}

/// However it ends, its whole tree is gone.
async fn run_until(attempt: &Attempt, process: &Process, unwanted: impl Future<Output = ()>) -> Step<End> {
    tokio::select! {
        biased;
        exit = process.exited() => return Ok(End::Own(exit?)),
        () = unwanted => process.stop(),
    }
    // What it has yet to write is then of no use.
    tokio::select! {
        biased;
        exit = process.exited() => return exit.map(End::Stopped),
        _ = attempt.abandoned.wait() => process.stop(),
        _ = attempt.interrupted.wait() => process.stop(),
    }
    process.exited().await.map(End::Stopped)
}

/// `None` once the pipe is empty and its writers are gone.
async fn read(pipe: &PipeReader, gone: &SetOnce<()>) -> Option<Bytes> {
    let has_more = tokio::select! {
        biased;
        _ = gone.wait() => pipe.queued_bytes() > 0,
        readable = pipe.readable() => readable.ok()?,
    };
    has_more.then(|| pipe.read(READ_BYTES_MAX).ok())?.filter(|data| !data.is_empty()).map(Bytes::from)
}

/// Each line goes to the command's log after the service's name.
async fn log(
    attempt: &Attempt,
    name: &str,
    pipe: &PipeReader,
    gone: &SetOnce<()>,
    held_since: &Mutex<Option<Instant>>,
) {
    let (mut mask, mut text, mut is_open) = (Mask::new(attempt.secrets.clone()), Vec::new(), true);
    while is_open {
        let data = read(pipe, gone).await;
        is_open = data.is_some();
        text.extend(if let Some(data) = data { mask.pass(data) } else { mask.flush() });
        let whole = text.iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1);
        let due = if is_open && text.len() - whole < READ_BYTES_MAX { whole } else { text.len() };
        let lines = text[..due].split_inclusive(|&byte| byte == b'\n');
        let named = lines.flat_map(|line| [name.as_bytes(), b" | ", line.strip_suffix(b"\n").unwrap_or(line), b"\n"]);
        let named = Vec::from_iter(named).concat();
        text.drain(..due);
        if !named.is_empty() {
            *lock(held_since) = Some(Instant::now());
            attempt.turn_to_log().await;
            *lock(held_since) = None;
            attempt.log(named.into());
        }
    }
}

/// Runs the service's `ready` until it succeeds.
async fn await_ready(
    attempt: &Attempt,
    (folder, site): (&Folder, &Site<'_>),
    service: &Service,
    signals: &Signals,
    (rivals, pid): (Arc<Rivals>, u32),
) -> Step<()> {
    let (patience, mut began) = (attempt.spec.timeout.unwrap_or(READY_PATIENCE), Instant::now());
    let at_most = async |time: Duration| _ = tokio::time::timeout(time, attempt.abandoned.wait()).await;
    let (mut pause, mut said, mut doubt, mut is_confirming) = (PROBE_PAUSE_MIN, Vec::new(), None, false);
    while let Some(left) = patience.checked_sub(began.elapsed()) {
        let round = Instant::now();
        let (Launched { process, outputs, .. }, gone) =
            (start(attempt, (folder, site), &[], service, Author::Probe).await?, SetOnce::new());
        let probe = async {
            let status = run_until(attempt, &process, at_most(left)).await;
            gone.set(()).ok();
            status
        };
        let (status, out, error) = tokio::join!(
            probe,
            beginning(attempt, &outputs[0].pipe, &gone),
            beginning(attempt, &outputs[1].pipe, &gone)
        );
        let noted = take_note(attempt, folder, Author::Probe).await;
        match status? {
            // A sandbox has a network of its own.
            End::Own(Exit { status: 0, .. }) if noted.is_none() && attempt.is_sandboxed() => return Ok(()),
            End::Own(Exit { status: 0, .. }) if noted.is_none() => {
                let rivals = rivals.clone();
                doubt = attempt.resources.on_disk(move || rivals.doubt(pid)).await;
                // A rival that has only just gone may have answered this probe too.
                if !std::mem::replace(&mut is_confirming, doubt.is_some()) && doubt.is_none() {
                    return Ok(());
                }
            }
            End::Own(_) => said = [out, error].concat(),
            End::Stopped(_) => {}
        }
        at_most(pause).await;
        // It may have been waiting to print all this while.
        if signals.held_since.iter().any(|since| lock(since).is_some_and(|since| since <= round)) {
            began += round.elapsed();
        }
        pause = (pause * 3 / 2).min(PROBE_PAUSE_MAX);
        if attempt.abandoned.initialized() {
            return Err(KILLED);
        }
    }
    let said = String::from_utf8_lossy(said.trim_ascii());
    let said = if said.is_empty() { String::new() } else { format!(". Its `ready` said: {said}") };
    let said = doubt.map_or(said, |doubt| format!(". {doubt}"));
    Err(CommandOutcome::Failed(format!("its service `{}` wasn't ready within {patience:?}{said}", service.name)))
}

/// The start of all that comes through a pipe. It is masked first, so that no secret is cut in two.
async fn beginning(attempt: &Attempt, pipe: &PipeReader, gone: &SetOnce<()>) -> Vec<u8> {
    let (mut mask, mut text) = (Mask::new(attempt.secrets.clone()), Vec::new());
    while let Some(data) = read(pipe, gone).await {
        text.extend(mask.pass(data));
        text.truncate(SAID_BYTES_MAX);
    }
    text.extend(mask.flush());
    text
}
