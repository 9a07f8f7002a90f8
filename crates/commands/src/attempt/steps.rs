//! Runs an attempt's processes, one step after another, and judges how each ended.

use super::folder::Folder;
use super::launch::{Launched, launch, remove_pipes};
use super::services::Services;
use super::timeout::Timer;
use super::{Attempt, Feeds, Reads, Step};
use crate::guard::{CutOff, Exit, Process};
use crate::script;
use bytes::Bytes;
use offshoot_graph::{CommandEvent, CommandOutcome};
use std::sync::Arc;
use tokio::sync::Mutex;
use tokio::task::JoinSet;

/// They may still carry what a step has left in its pipes.
type PipeTasks = JoinSet<Step<()>>;

pub async fn drain(tasks: PipeTasks) -> Step<()> {
    tasks.join_all().await.into_iter().collect()
}

impl Attempt {
    /// Gives the result of the last step that ran. If the attempt was abandoned meanwhile, a status means nothing, and
    /// whoever abandoned it has the reason.
    pub(super) async fn run_with_services(
        self: &Arc<Self>,
        folder: &Folder,
        argvs: &[Vec<Bytes>],
        feeds: Vec<Feeds>,
        reads: &[Arc<Mutex<Reads>>; 2],
    ) -> (Step<i64>, PipeTasks) {
        let (mut services, mut tasks) = (Services::default(), JoinSet::new());
        let run = async {
            let ran = async {
                services.start(self, folder).await?;
                self.run_steps(folder, argvs, feeds, reads, &mut tasks).await
            };
            match (ran.await, services.stop(self, folder).await) {
                (result, Ok(())) => result,
                (_, Err(outcome)) => Err(outcome),
            }
        };
        let result = self.watch_disk(folder, Box::pin(run)).await;
        let result = self.confirm_image(folder.container.get()).await.and(result);
        (if result.is_ok() { result } else { self.blame_disk(folder, result).await }, tasks)
    }

    async fn run_steps(
        self: &Arc<Self>,
        folder: &Folder,
        argvs: &[Vec<Bytes>],
        feeds: Vec<Feeds>,
        reads: &[Arc<Mutex<Reads>>; 2],
        tasks: &mut PipeTasks,
    ) -> Step<i64> {
        let (mut feeds, mut status) = (feeds.into_iter(), 0);
        for (step, argv) in argvs.iter().enumerate() {
            if step > 0 {
                drain(std::mem::take(tasks)).await?;
                remove_pipes(self, folder).await;
                if self.abandoned.initialized() {
                    break;
                }
                self.emit(CommandEvent::NextStep(status));
            }
            if self.interrupted.initialized() {
                return Err(CommandOutcome::Lost);
            }
            let Launched { process, inputs, outputs, timer } = match launch(self, folder, step, argv).await {
                Err(super::KILLED) if self.abandoned.initialized() => break,
                launched => launched?,
            };
            for (input, feeds) in inputs.into_iter().zip(&mut feeds) {
                tasks.spawn(input.run(self.clone(), process.clone(), feeds));
            }
            for (output, reads) in outputs.into_iter().zip(reads) {
                tasks.spawn(output.run(self.clone(), reads.clone()));
            }
            let result = self.await_result(folder, argv, &process, timer).await;
            self.conclude_step(step, &result);
            status = result?;
        }
        Ok(status)
    }

    async fn await_result(&self, folder: &Folder, argv: &[Bytes], process: &Process, timer: Timer) -> Step<i64> {
        let _running = self.resources.activity.running.one();
        let mut result = self.await_status(process, timer).await;
        if script::may_leave_note(argv) {
            let work = folder.work();
            let noted = self.resources.on_disk(move || script::take_note(&work, script::Author::Command)).await;
            if let Some(status) = noted.filter(|_| result.is_ok() && !self.abandoned.initialized()) {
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
        self.abandon_if_unwanted(result);
        self.exited[step].set(result.is_ok()).ok();
    }

    /// Stops the process if it must, and gives its status if that is accepted.
    async fn await_status(&self, process: &Process, timer: Timer) -> Step<i64> {
        tokio::select! {
            biased;
            exit = process.exited() => return self.judge(exit?),
            // It was killed, or one of its pipes broke.
            _ = self.abandoned.wait() => {}
            _ = self.interrupted.wait() => {
                process.stop();
                let exit = process.exited().await?;
                return if exit.was_stopped { Err(CommandOutcome::Lost) } else { self.judge(exit) };
            }
            () = timer.expired(self.spec.timeout) => {}
        }
        let timed_out = self.abandoned.set(()).is_ok();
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
                 Have the command `wait` for it, or start a daemon with `</dev/null`"
            ))),
            Some(CutOff::Writer { program, file }) => Err(CommandOutcome::Failed(format!(
                "the background job that writes `{file}` was still running `{program}` {grace:?} after the command had \
                 exited, and was killed. Have the command `wait` for it or stop it, or don't keep that file"
            ))),
            Some(CutOff::Job(program)) => Err(CommandOutcome::Failed(format!(
                "its background job `{program}` was still running {grace:?} after the command had exited, and was killed, \
                 so its files may be incomplete. Have the command `wait` for it or stop it, or start a daemon with `setsid`"
            ))),
            None => Ok(status),
        }
    }
}
