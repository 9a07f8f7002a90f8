//! Runs an attempt's processes, one step after another, and judges how each ended.

use super::emit::{Cues, StepEnd};
use super::folder::Folder;
use super::launch::{Launched, launch, remove_pipes};
use super::services::Services;
use super::timeout::Timer;
use super::{Attempt, Feeds, Reads, Step};
use crate::guard::{Exit, Process};
use crate::runner::lock;
use crate::script;
use bytes::Bytes;
use offshoot_graph::{CommandEvent, CommandOutcome};
use std::sync::Arc;
use tokio::sync::Mutex;
use tokio::task::JoinSet;

/// Whether a signal gives this status: 124 from `timeout`, 125 from `xargs`, 128 + N from a shell, and 256 - N from
/// Python. 255 is a common plain failure.
fn tells_of_signal(status: i64) -> bool {
    matches!(status, 124 | 125 | 129..=254)
}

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
        cues: &Cues,
    ) -> (Step<i64>, PipeTasks) {
        let (mut services, mut tasks) = (Services::default(), JoinSet::new());
        let run = async {
            let ran = async {
                services.start(self, folder).await?;
                self.run_steps(folder, argvs, feeds, reads, cues, &mut tasks).await
            };
            match (ran.await, services.stop(self, folder).await) {
                (result, Ok(())) => result,
                (_, Err(outcome)) => Err(outcome),
            }
        };
        let watch = self.watch_disk(&folder.root).await;
        let result = tokio::select! {
            result = run => result,
            never = watch => match never {},
        };
        (if result.is_ok() { result } else { self.blame_disk(&folder.root, result).await }, tasks)
    }

    async fn run_steps(
        self: &Arc<Self>,
        folder: &Folder,
        argvs: &[Vec<Bytes>],
        feeds: Vec<Feeds>,
        reads: &[Arc<Mutex<Reads>>; 2],
        cues: &Cues,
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
            let Launched { process, pid, inputs, outputs, timer } = match launch(self, folder, step, argv).await {
                Err(super::KILLED) if self.abandoned.initialized() => break,
                launched => launched?,
            };
            cues.began(&process, pid);
            for (input, feeds) in inputs.into_iter().zip(&mut feeds) {
                tasks.spawn(input.run(self.clone(), process.clone(), feeds));
            }
            for (output, reads) in outputs.into_iter().zip(reads) {
                tasks.spawn(output.run(self.clone(), reads.clone()));
            }
            let result = self.await_result(folder, argv, &process, timer).await;
            cues.ended(self.conclude_step(step, &result)).await;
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
        if result.is_ok() && self.abandoned.initialized() {
            result
        } else {
            self.blame_disk(&folder.root, result).await
        }
    }

    /// The one verdict that the step's output, `emit`, `keep` and `cache_folders` go by.
    fn conclude_step(&self, step: usize, result: &Step<i64>) -> StepEnd {
        let left_open = std::mem::take(&mut *lock(&self.left_open));
        let end = match *result {
            _ if self.abandoned.initialized() => StepEnd::Stopped,
            Ok(status) if status == 0 || self.spec.check.is_some() => StepEnd::Passed,
            Ok(status) | Err(CommandOutcome::Rejected(status)) if !tells_of_signal(status) => {
                StepEnd::Failed(left_open)
            }
            Ok(_) | Err(CommandOutcome::Rejected(_) | CommandOutcome::Failed(_)) => StepEnd::Killed,
            Err(_) => StepEnd::Stopped,
        };
        if *result != Ok(0) {
            self.is_flawed.set(()).ok();
        }
        self.abandon_if_unwanted(result);
        self.exited[step].set(result.is_ok()).ok();
        end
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

    fn judge(&self, Exit { status, cut_off, left_open, .. }: Exit) -> Step<i64> {
        lock(&self.left_open).extend(left_open);
        match cut_off {
            _ if self.spec.check.as_ref().is_some_and(|accepted| !accepted.contains(&status)) => {
                Err(CommandOutcome::Rejected(status))
            }
            Some(program) => Err(CommandOutcome::Failed(format!(
                "`{program}` was still reading what the command wrote {:?} after it had exited, and was killed. \
                 Have the command `wait` for it, or start a daemon with `</dev/null`",
                self.resources.grace
            ))),
            None => Ok(status),
        }
    }
}
