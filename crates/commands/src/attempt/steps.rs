//! Runs an attempt's processes, one step after another, and judges how each ended.

use super::brevity::Trial;
use super::folder::Folder;
use super::launch::{Launched, launch, remove_pipes};
use super::output::Output;
use super::output_pipes::{self, OutputPipe};
use super::services::Services;
use super::timeout::Timer;
use super::{Attempt, Feeds, Reads, Step};
use crate::guard::{CutOff, Exit, Process};
use crate::script;
use bytes::Bytes;
use offshoot_graph::{CommandEvent, CommandOutcome, Standing};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;
use tokio::sync::{Mutex, SetOnce};
use tokio::task::JoinSet;

/// In the place of a step's number, for an output that outlasts the steps and the services.
pub const ALL_STEPS: usize = usize::MAX - 2;

/// They may still carry what a step has left in its pipes.
#[derive(Default)]
pub struct PipeTasks {
    spawned: JoinSet<Step<()>>,
    /// Those of a brief command, which have yet to begin. Most end without waiting, and so need no task.
    unbegun: Vec<Pin<Box<dyn Future<Output = Step<()>> + Send>>>,
}

pub async fn drain(PipeTasks { mut spawned, unbegun }: PipeTasks) -> Step<()> {
    let mut results = Vec::new();
    for mut carrying in unbegun {
        match poll_once(carrying.as_mut()).await {
            Poll::Ready(result) => results.push(result),
            Poll::Pending => _ = spawned.spawn(carrying),
        }
    }
    results.into_iter().chain(spawned.join_all().await).collect()
}

async fn poll_once<T>(mut work: Pin<&mut (impl Future<Output = T> + ?Sized)>) -> Poll<T> {
    std::future::poll_fn(|context| Poll::Ready(work.as_mut().poll(context))).await
}

/// The status and the cause of a failure that is the step's own, and not its engine's.
fn own_failure(outcome: &CommandOutcome) -> Option<(i64, String)> {
    match outcome {
        CommandOutcome::Rejected(status) => Some((*status, format!("it ended with status {status}"))),
        CommandOutcome::TimedOut(status) => Some((*status, "it reached its timeout".into())),
        CommandOutcome::Failed(why) => Some((1, why.clone())),
        _ => None,
    }
}

impl Attempt {
    /// Gives the first failure, or else the last status. If the attempt was abandoned meanwhile, a status means nothing, and
    /// whoever abandoned it has the reason.
    pub(super) async fn run_with_services(
        self: &Arc<Self>,
        folder: &Folder,
        argvs: &[Vec<Bytes>],
        feeds: Vec<Feeds>,
        reads: &[Arc<Mutex<Reads>>],
    ) -> (Step<i64>, PipeTasks) {
        let (mut services, mut tasks) = (Services::default(), PipeTasks::default());
        let mut piping = JoinSet::new();
        let run = async {
            let pipes = Box::pin(output_pipes::make(self, folder)).await?;
            for (output, reads) in output_pipes::outputs(&pipes).zip(&reads[2..]) {
                piping.spawn(output.run(self.clone(), reads.clone()));
            }
            let ran = async {
                services.start(self, folder, &pipes).await?;
                self.run_steps((folder, &pipes), argvs, feeds, reads, &mut tasks).await
            };
            match (ran.await, services.stop(self, folder).await) {
                (Ok(status), Ok(())) if !pipes.is_empty() && !self.abandoned.initialized() => {
                    Box::pin(output_pipes::close(self, folder, pipes)).await.map(|()| status)
                }
                (result, Ok(())) => result,
                (_, Err(outcome)) => Err(outcome),
            }
        };
        let result = self.watch_disk(folder, Box::pin(run)).await;
        let result = Box::pin(self.end_container(folder)).await.and(result);
        let result = if result.is_ok() { result } else { self.blame_disk(folder, result).await };
        if !piping.is_empty() {
            self.abandon_if_unwanted(&result);
            _ = self.all_exited.set(result.is_ok());
            tasks.unbegun.push(Box::pin(async { piping.join_all().await.into_iter().collect() }));
        }
        (result, tasks)
    }

    /// It is set once nothing is left that could write to the outputs of this step, or of [`ALL_STEPS`].
    pub(super) fn end_of(&self, step: usize) -> &SetOnce<bool> {
        if step == ALL_STEPS { &self.all_exited } else { &self.exited[step] }
    }

    async fn run_steps(
        self: &Arc<Self>,
        (folder, pipes): (&Folder, &[OutputPipe]),
        argvs: &[Vec<Bytes>],
        feeds: Vec<Feeds>,
        reads: &[Arc<Mutex<Reads>>],
        tasks: &mut PipeTasks,
    ) -> Step<i64> {
        let (mut feeds, mut status, mut failure) = (feeds, 0, None);
        for (step, argv) in argvs.iter().enumerate() {
            if step > 0 {
                drain(std::mem::take(tasks)).await?;
                remove_pipes(self, folder).await;
                if self.abandoned.initialized() {
                    break;
                }
                if matches!(failure, Some((failed, _)) if failed + 1 == step) {
                    self.tell_findings(None);
                    // The run may end for another reason while the later steps run.
                    if !self.spec.attached().is_empty() {
                        self.tell_findings(Box::pin(self.send_reports(folder.work(), false)).await);
                    }
                }
                self.emit(CommandEvent::NextStep(status));
            }
            if self.interrupted.initialized() {
                return Err(CommandOutcome::Lost);
            }
            let standing = match failure {
                Some(_) => Standing::Failed,
                None if self.has_succeeded(&Ok(status)) => Standing::Sound,
                None => Standing::Flawed,
            };
            let feeds = if step == self.spec.fed_step() { std::mem::take(&mut feeds) } else { Vec::new() };
            let result = match self.spec.reason_to_skip(step, standing) {
                Some(why) => Ok(self.skip_step(why, feeds).await),
                None => self.run_step((folder, pipes), (step, argv), feeds, reads, tasks).await,
            };
            status = match result {
                Ok(status) => status,
                Err(outcome) => {
                    let Some((status, why)) = own_failure(&outcome) else { return Err(outcome) };
                    self.failed_step.get_or_init(|| step);
                    if failure.get_or_insert((step, outcome)).0 < step {
                        drain(std::mem::take(tasks)).await?;
                        self.say(&format!("[this step has failed too: {why}]")).await;
                    }
                    status
                }
            };
            if failure.is_some() && !self.spec.goes_on_after(step) {
                break;
            }
            // One that could not be started has had no verdict.
            failure.iter().for_each(|(_, outcome)| self.cut_off_if_unwanted(step, &Err(outcome.clone())));
        }
        if let Some(feeds) = crate::runner::lock(&self.unread_stdin).take().filter(|it| !it.is_all_aside) {
            self.emit(CommandEvent::Closed { input: feeds.input });
        }
        if self.muted.initialized() {
            self.abandoned.set(()).ok();
        }
        failure.map_or(Ok(status), |(_, outcome)| Err(outcome))
    }

    /// Gives the status that stands for it.
    async fn skip_step(&self, why: &str, feeds: Vec<Feeds>) -> i64 {
        feeds.into_iter().for_each(|feeds| self.emit(CommandEvent::Closed { input: feeds.input }));
        self.say(&format!("[skipped: {why}]")).await;
        0
    }

    async fn run_step(
        self: &Arc<Self>,
        (folder, pipes): (&Folder, &[OutputPipe]),
        (step, argv): (usize, &[Bytes]),
        feeds: Vec<Feeds>,
        reads: &[Arc<Mutex<Reads>>],
        tasks: &mut PipeTasks,
    ) -> Step<i64> {
        let is_dated = self.spec.check.is_none() && self.spec.emit_when.is_some() && !self.spec.later_steps.is_empty();
        let began = if is_dated { Some(Box::pin(self.next_tick(folder)).await?) } else { None };
        let trial = Trial::begin();
        let Launched { process, is_brief, inputs, mut outputs, timer, .. } =
            match launch(self, folder, pipes, step, argv).await {
                Err(super::KILLED) if self.abandoned.initialized() => return Ok(0),
                launched => launched?,
            };
        let unread = crate::runner::lock(&self.unread_stdin).take().map(|feeds| *feeds);
        for (input, feeds) in inputs.into_iter().zip(feeds.into_iter().chain(unread)) {
            tasks.spawned.spawn(input.run(self.clone(), step, process.clone(), feeds));
        }
        for output in &mut outputs {
            output.logged |= self.muted.initialized();
            trial.watch(output);
        }
        let mut verdict = pin!(self.await_result(folder, (step, argv), &process, timer));
        let early = if is_brief { poll_once(verdict.as_mut()).await } else { Poll::Pending };
        let carry = |(output, reads): (Output, &Arc<_>)| output.run(self.clone(), Arc::clone(reads));
        if early != Poll::Ready(Ok(0)) {
            outputs.drain(..).zip(reads).for_each(|output| _ = tasks.spawned.spawn(carry(output)));
        }
        let result = if let Poll::Ready(result) = early { result } else { verdict.await };
        let result = match result {
            Ok(status) if step < self.spec.later_steps.len() && !self.abandoned.initialized() => {
                Box::pin(output_pipes::check_not_replaced(self, folder, pipes)).await.map(|()| status)
            }
            result => result,
        };
        self.resources.brevity.note(&self.spec, &trial, &outputs);
        tasks.unbegun.extend(outputs.into_iter().zip(reads).map(|output| Box::pin(carry(output)) as _));
        self.conclude_step(step, &result);
        if let Some(began) = began.filter(|_| result == Ok(0)) {
            let ended = Box::pin(self.next_tick(folder)).await?;
            crate::runner::lock(&self.sound_times).push(began..ended);
        }
        result
    }

    async fn await_result(
        &self,
        folder: &Folder,
        (step, argv): (usize, &[Bytes]),
        process: &Process,
        timer: Timer,
    ) -> Step<i64> {
        let _running = self.resources.activity.running.one();
        let mut result = self.await_status(step, process, timer).await;
        if script::may_leave_note(argv) {
            let work = folder.work();
            let noted = self.resources.on_disk(move || script::take_note(&work, script::Author::Command)).await;
            // Bash 5.2 may misread the trap that stops it, and then exits with 2.
            let has_exited = matches!(result, Ok(_) | Err(CommandOutcome::Rejected(_)));
            if let Some(status) = noted.filter(|_| has_exited && !self.abandoned.initialized()) {
                result = self.judge(Exit { status, ..Exit::default() });
            }
        }
        if result.is_ok() && self.abandoned.initialized() { result } else { self.blame_disk(folder, result).await }
    }

    /// The one verdict that the step's output, `emit`, `keep` and `cache_folders` go by.
    fn conclude_step(&self, step: usize, result: &Step<i64>) {
        if *result != Ok(0) {
            self.is_flawed.set(()).ok();
        }
        if self.spec.step_settings.get(step).is_none_or(|own| own.when.is_none()) || *result != Ok(0) {
            self.has_finished_work.store(*result == Ok(0), Ordering::Relaxed);
        }
        self.cut_off_if_unwanted(step, result);
        self.exited[step].set(result.is_ok()).ok();
    }

    fn cut_off_if_unwanted(&self, step: usize, result: &Step<i64>) {
        if !(result.as_ref().is_err_and(|it| own_failure(it).is_some()) && self.spec.goes_on_after(step)) {
            self.abandon_if_unwanted(result);
        } else if !self.wants_what_it_printed(result) {
            self.muted.set(()).ok();
        }
    }

    /// Stops the process if it must, and gives its status if that is accepted.
    async fn await_status(&self, step: usize, process: &Process, timer: Timer) -> Step<i64> {
        tokio::select! {
            biased;
            exit = process.exited() => return self.judge(exit?),
            // It was killed, or one of its pipes broke.
            _ = self.abandoned.wait() => {}
            () = Box::pin(self.abandon_once_void()) => {}
            outcome = self.service_failure.wait(), if self.failed_step.get().is_none() => {
                self.muted.set(()).ok();
                process.stop();
                return process.exited().await.and(Err(outcome.clone()));
            }
            _ = self.interrupted.wait() => {
                process.stop();
                let exit = process.exited().await?;
                return if exit.was_stopped { Err(CommandOutcome::Lost) } else { self.judge(exit) };
            }
            () = timer.expired(self.spec.timeout_of(step), &self.account) => {}
        }
        let timed_out = if self.spec.goes_on_after(step) {
            self.muted.set(()).ok();
            !self.abandoned.initialized()
        } else {
            self.abandoned.set(()).is_ok()
        };
        process.stop();
        let status = process.exited().await?.status;
        if timed_out { Err(CommandOutcome::TimedOut(status)) } else { Ok(status) }
    }

    fn judge(&self, Exit { status, cut_off, .. }: Exit) -> Step<i64> {
        let grace = self.resources.grace;
        match cut_off {
            _ if self.spec.check.as_ref().is_some_and(|accepted| !accepted.contains(&status)) => {
                Err(CommandOutcome::Rejected(status))
            }
            Some(CutOff::Reader(program)) => Err(CommandOutcome::Failed(format!(
                "`{program}` was still reading what the command wrote {grace:?} after it had exited, and was killed. \
                 Have the command `wait` for it, or start a daemon with `setsid` and `</dev/null`"
            ))),
            Some(CutOff::Writer { program, file }) => Err(CommandOutcome::Failed(format!(
                "the background job that writes `{file}` was still running `{program}` {grace:?} after the command had \
                 exited, and was killed. Have the command `wait` for it or stop it, or don't keep that file"
            ))),
            Some(CutOff::Job(program)) => Err(CommandOutcome::Failed(format!(
                "its background job `{program}` was still running {grace:?} after the command had exited, and was killed, \
                 so its output may be incomplete. Have the command `wait` for it or stop it. If it writes no output, start it \
                 with `setsid` and say `daemons: true`"
            ))),
            Some(CutOff::Daemon(program)) => Err(CommandOutcome::Failed(format!(
                "its daemon `{program}` was still running {grace:?} after the command had exited, and was killed, so the \
                 files that it keeps may be incomplete. Have the command stop it, or say `daemons: true` if it may be killed"
            ))),
            Some(CutOff::Holder { program, output }) => Err(CommandOutcome::Failed(format!(
                "{} still held its `{output}` {grace:?} after the command had exited, so that may be incomplete. Have the \
                 command `wait` for it or stop it, or redirect its output, as in `server > log 2>&1 &`",
                program.map_or("a process that can't be looked into".into(), |program| format!("`{program}`"))
            ))),
            None => Ok(status),
        }
    }
}
