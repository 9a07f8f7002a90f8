//! Runs an attempt that has `cache_folders` or `same_path` in a folder that outlasts the engine.

use super::feeds::{has_room, set_aside};
use super::{Attempt, Feeds, KILLED, Step, trouble};
use crate::mask::masked;
use crate::resources::on_thread;
use crate::runner::lock;
use offshoot_blobs::Machine;
use offshoot_folders::{Caution, Command, Digest, Holder, Host, Products, Reply, Request, Visit, Wish};
use offshoot_graph::{CommandEvent, CommandOutcome, CommandOutput, CommandSpec};
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// How often a command looks whether its path is free.
const PATH_LOOK_EVERY: Duration = Duration::from_millis(200);

/// Asks the run's cache about a step's folders. It blocks, for as long as its last argument says that this is wanted.
pub type FolderLine = Arc<dyn Fn(&Digest, Request, &dyn Fn() -> bool) -> io::Result<Reply> + Send + Sync>;

#[derive(Clone)]
pub struct Lasting {
    pub root: PathBuf,
    pub aside: PathBuf,
    step: Digest,
    visit: Arc<Mutex<Option<Visit>>>,
}

/// It blocks.
fn describe(spec: &CommandSpec, locale: &offshoot_os::Locale, has_container: bool) -> Result<Command, String> {
    let locale = Vec::from_iter(locale.iter().filter(|(name, _)| offshoot_os::is_of_locale(name)));
    let steps = Vec::from_iter(spec.step_settings.iter().map(|step| (step.is_wanted, step.when, &step.env)));
    let provided = Machine::default().provides(spec);
    let gives_files_of_failure = (spec.salvage || spec.check.is_none()) && spec.read[CommandOutput::Files as usize];
    let run = (&spec.argv, &spec.later_steps, &spec.scripts, &spec.env, &spec.services, locale, steps, provided);
    let variables = spec.env.iter().chain(spec.step_settings.iter().flat_map(|step| &step.env));
    Ok(Command {
        hash: blake3::hash(&postcard::to_stdvec(&run).expect("plain data")).into(),
        secrets: variables.filter(|(_, value)| !value.is_empty() && spec.secrets.contains(value)).cloned().collect(),
        has_streams: spec.stdin || !spec.pipes.is_empty(),
        pipes: spec.pipes.iter().chain(&spec.output_pipes).cloned().collect(),
        emits: !spec.emit.is_empty(),
        has_container,
        ambiguity: match () {
            _ if spec.may_be_mistaken => Some("an earlier item may have had the same label"),
            _ => spec.has_unpinned_image().then_some(offshoot_graph::Image::UNPINNED),
        },
        // Another attempt would carry on from this one's checkpoint, or hide its failure.
        can_run_again: !spec.once && !spec.live && spec.checkpoint_files.is_empty() && !gives_files_of_failure,
        products: Products::new([&spec.keep, &spec.keep_optional, &spec.reports, &spec.checkpoint_files])?,
    })
}

fn no_path(host: &Host, holder: Holder) -> CommandOutcome {
    let whose = if holder == Holder::OwnRun { "this" } else { "another" };
    CommandOutcome::OverLimit(format!(
        "its `same_path` wasn't free within the --deadline of {:?}: an attempt of {whose} run has it on this machine",
        host.deadline
    ))
}

impl Attempt {
    /// `None` if it asks for no such folder, or can do without one that can't be had.
    ///
    /// While it waits for its path it goes on taking its inputs, since their producers may hold other paths, which the
    /// holder of this one waits for. Only an attempt of its own run that will end excuses the wait from the deadline.
    pub(super) async fn take_lasting(self: &Arc<Self>, feeds: &mut [Feeds]) -> Step<Option<Lasting>> {
        let (Some(about), Some((host, line))) = (&self.spec.step, self.resources.folders.get()) else {
            return Ok(None);
        };
        let (spec, locale) = (&self.spec, self.resources.locale.get_or_init(offshoot_os::own_locale));
        let (name, _namesakes) = about.0.rsplit_once(" [").unwrap_or((&about.0, ""));
        let folders = [&spec.cache_folders[..], &spec.dependency_folders];
        let (own, locale) = (self.clone(), locale.clone());
        let command = on_thread(move || describe(&own.spec, &locale, own.has_container())).await;
        let wish = command.and_then(|command| Wish::new(name.into(), folders, spec.same_path, command));
        let mut wish = wish.map_err(CommandOutcome::Failed)?;
        let mut about = postcard::to_stdvec(&(about, offshoot_graph::platform(), wish.folders())).expect("plain data");
        // What one image's tools have built may look up to date to another's.
        about.extend(spec.images().flat_map(|image| image.reference.bytes()));
        let (step, mut has_waited) = (blake3::hash(&about).into(), false);
        wish.caution = lock(&self.resources.doubted_steps).get(&step).copied();
        if self.spec.same_path && self.spec.held && !self.spec.once && !self.spec.live {
            self.await_leave_without_path(feeds).await?;
        }
        let mut time_left = host.deadline;
        while !self.abandoned.initialized() {
            match self.begin_visit(host.clone(), wish.clone(), step, line.clone()).await {
                Ok(Ok(visit)) => {
                    self.guard.entrust_slots(visit.base());
                    return Ok(Some(Lasting {
                        root: visit.root(),
                        aside: visit.aside(),
                        step,
                        visit: Arc::new(Some(visit).into()),
                    }));
                }
                Ok(Err(holder)) if std::mem::replace(&mut has_waited, true) => {
                    if holder == Holder::Another || spec.live || !has_room(self, feeds).await {
                        time_left = time_left.checked_sub(PATH_LOOK_EVERY).ok_or_else(|| no_path(host, holder))?;
                    }
                    let until = tokio::time::Instant::now() + PATH_LOOK_EVERY;
                    while set_aside(self, feeds, tokio::time::sleep_until(until)).await? {}
                }
                Ok(Err(_)) => self.say("[same_path: it waits for another attempt at this step on this machine]").await,
                Err(error) if self.spec.same_path => return Err(trouble("its `same_path` could not be made", error)),
                Err(error) => {
                    self.say(&format!("[cache_folders: they start empty, and won't be saved: {error}]")).await;
                    return Ok(None);
                }
            }
        }
        Err(KILLED)
    }

    /// Whoever has the turn that it waits for may need a path too.
    async fn await_leave_without_path(&self, feeds: &mut [Feeds]) -> Step<()> {
        while self.spec.files && !feeds[usize::from(self.spec.stdin)].is_all_aside {
            if !has_room(self, feeds).await {
                return Ok(());
            }
            set_aside(self, feeds, tokio::time::sleep(PATH_LOOK_EVERY)).await?;
        }
        self.emit(CommandEvent::Ready);
        while set_aside(self, feeds, async { _ = self.allowed.wait().await }).await? {}
        Ok(())
    }

    async fn begin_visit(
        self: &Arc<Self>,
        host: Host,
        wish: Wish,
        step: Digest,
        line: FolderLine,
    ) -> io::Result<Result<Visit, Holder>> {
        let own = self.clone();
        let line = Box::new(move |request| line(&step, request, &|| !own.abandoned.initialized()));
        on_thread(move || Visit::begin(&host, &wish, &step, line)).await
    }

    /// Follows the laying out of its files.
    pub(super) async fn bring_back(&self, lasting: Option<&Lasting>) -> Step<()> {
        let Some(lasting) = lasting.filter(|_| !self.spec.cache_folders.is_empty()) else { return Ok(()) };
        let report = self.with_lists(lasting, Visit::bring_back).await;
        let report = report.map_err(|error| trouble("its `cache_folders` could not be put in place", error))?;
        self.say(&format!("[cache_folders: {report}]")).await;
        Ok(())
    }

    /// Follows the end of its processes. A success is lost if it might have given something else from empty folders. A
    /// failure stands, since another attempt could hide it.
    pub(super) async fn check_products(&self, lasting: Option<&Lasting>, result: Step<i64>) -> Step<i64> {
        let Some(lasting) = lasting.filter(|_| !self.spec.cache_folders.is_empty()) else { return result };
        let has_ended_itself = matches!(result, Ok(_) | Err(CommandOutcome::Rejected(_)));
        if !has_ended_itself || self.is_unwanted.initialized() || self.interrupted.initialized() {
            return result;
        }
        let doubt = self.with_lists(lasting, |visit| visit.doubt()).await;
        let doubt = doubt.map_err(|error| trouble("its `cache_folders` could not be checked", error))?;
        let Some((caution, why)) = doubt else { return result };
        let has_failed = !self.has_succeeded(&result) || self.spec.check.is_none() && result != Ok(0);
        let stricter = |it: &mut Caution| *it = Caution::StartEmpty;
        lock(&self.resources.doubted_steps).entry(lasting.step).and_modify(stricter).or_insert(caution);
        if !has_failed {
            self.say(&format!("[cache_folders: it runs again, since {why}]")).await;
            return Err(CommandOutcome::Lost);
        }
        if caution == Caution::StartEmpty {
            self.say(&format!("[cache_folders: {why}. If it failed for lack of that, use --no-cache]")).await;
        }
        result
    }

    /// It must come before the attempt's last event, so that a retry finds the folder free.
    pub(super) async fn leave_lasting(&self, lasting: Lasting, has_succeeded: bool) {
        if has_succeeded {
            lock(&self.resources.doubted_steps).remove(&lasting.step);
        }
        let (own, of_services) = (lock(&self.additions).clone(), lock(&self.services_additions).clone());
        let elsewhere = move || {
            let all = own.iter().map(|it| (it, "its")).chain(of_services.iter().map(|it| (it, "a service's")));
            all.filter_map(|(it, whose)| Some(format!("`{}` in {whose} container", it.first_change()?.display())))
                .collect()
        };
        if has_succeeded
            && !self.spec.cache_folders.is_empty()
            && !self.abandoned.initialized()
            && let (Some(report), is_dropped) =
                self.with_lists(&lasting, |it| (it.save(elsewhere), it.is_dropped)).await
        {
            if is_dropped {
                self.emit(CommandEvent::Unaccountable);
            }
            self.say(&format!("[cache_folders: {report}]")).await;
        }
        Box::pin(self.return_files()).await;
        let is_stopped = self.is_unwanted.initialized() || self.interrupted.initialized();
        on_thread(move || lock(&lasting.visit).take().into_iter().for_each(|mut it| it.is_hurried = is_stopped)).await;
    }

    pub(super) async fn say(&self, line: &str) {
        self.turn_to_log().await;
        self.log(masked(format!("{line}\n").into(), &self.secrets).into());
    }

    /// The lists of one command's folders may take most of `--memory`, so commands take turns to have them.
    async fn with_lists<T: Send + 'static>(
        &self,
        lasting: &Lasting,
        work: impl FnOnce(&mut Visit) -> T + Send + 'static,
    ) -> T {
        let (visit, _turn) = (lasting.visit.clone(), self.resources.folder_lists.acquire().await);
        on_thread(move || work(lock(&visit).as_mut().expect("it hasn't been left"))).await
    }
}
