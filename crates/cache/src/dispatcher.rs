//! Takes the core's orders for requests, each of which has a thread, and watches the commands whose results are kept.

use crate::notes::{Around, Custody, Notebook};
use crate::patience::ANSWER_WAIT_MAX;
use crate::reuse::Earlier;
use crate::store::{Settings, Store};
use crate::watch::{Watch, Watched};
use bytes::Bytes;
use offshoot_core::{AttemptId, CommandOrder, Finished, Memo};
use offshoot_graph::{CacheRequest, CacheTask, CommandEvent, CommandOutcome, CommandSpec, Piece, Provenance, item};
use offshoot_os::{Locale, is_of_locale};
use parking_lot::{Condvar, Mutex};
use std::collections::{HashMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once, OnceLock, mpsc};
use std::time::Instant;

/// The root that a dispatcher serves.
pub struct Patron<'a> {
    pub secrets: &'a [Bytes],
    pub locale: Locale,
    pub umask: Option<u32>,
    /// It is 1 for the run's first root.
    pub incarnation: u64,
    pub custody: Custody,
    /// These two are local folders.
    pub state: &'a Path,
    pub scratch: PathBuf,
    pub memory_bytes: u64,
    pub host_store: offshoot_blobs::Store,
}

/// How the cache is heard. They are called only from its own threads.
pub struct Hooks {
    pub event: Box<dyn Fn(u64, CommandEvent) + Send + Sync>,
    /// With the command's name, and why.
    pub missed: Box<dyn Fn(String, String) + Send + Sync>,
    /// The same for a command whose `cache_folders` won't come back.
    pub withheld: Box<dyn Fn(String, String) + Send + Sync>,
    pub warn: fn(String),
}

/// No method waits for the cache, but [`Self::close`].
pub struct Dispatcher(Arc<Shared>);

pub(crate) struct Shared {
    pub store: Arc<Store>,
    pub hooks: Hooks,
    pub scratch: PathBuf,
    handlers: Mutex<HashMap<u64, mpsc::Sender<CommandOrder>>>,
    watch: Mutex<Watch>,
    /// Told when an attempt ends, or a request is stopped.
    watch_changed: Condvar,
    pub notebook: Mutex<Notebook>,
    /// It is read when it is first needed.
    pub earlier: OnceLock<Earlier>,
    warned: Once,
}

/// One attempt at a request.
pub(crate) struct Handler {
    id: u64,
    pub spec: CommandSpec,
    pub about: CacheRequest,
    /// As in [`Finished`], once the inputs have ended.
    pub rests_on: Provenance,
    pub shared: Arc<Shared>,
    orders: mpsc::Receiver<CommandOrder>,
    /// Those that came before their turn. The core has at most one outstanding for each port.
    early: VecDeque<CommandOrder>,
}

/// The core wants no more of a request.
pub(crate) struct Stopped;

impl Dispatcher {
    /// The cache isn't touched before the first request.
    pub fn new(settings: Settings, patron: Patron<'_>, hooks: Hooks) -> Self {
        let mut locale = Locale::from_iter(patron.locale.into_iter().filter(|(name, _)| is_of_locale(name)));
        locale.extend(patron.umask.map(|umask| (crate::store::UMASK.into(), format!("{umask:o}"))));
        let reuses = settings.reuses.clone();
        let store = Arc::new(Store::new(settings, locale.clone(), patron.host_store, patron.memory_bytes));
        let variables = crate::notes::hash_of_passed_variables();
        let around = Around { locale, is_local: store.is_local(), endpoint: store.endpoint.clone(), variables };
        Self(Arc::new(Shared {
            notebook: Notebook::new(patron.state, patron.incarnation, around, reuses, patron.custody).into(),
            store,
            hooks,
            scratch: patron.scratch.clone(),
            handlers: Mutex::default(),
            watch: Watch::new(patron.secrets, patron.scratch).into(),
            watch_changed: Condvar::new(),
            earlier: OnceLock::new(),
            warned: Once::new(),
        }))
    }

    /// Gives the order back, unless it is for a request. An error means that the system has no thread for one.
    pub fn obey(&self, id: u64, order: CommandOrder) -> std::io::Result<Option<CommandOrder>> {
        let mut handlers = self.0.handlers.lock();
        match (order, handlers.get(&id)) {
            (CommandOrder::Spawn(mut spec), _) if spec.cache_request.is_some() => {
                let ((sender, orders), about) = (mpsc::channel(), *spec.cache_request.take().expect("it has one"));
                let (rests_on, shared) = (about.awaited, self.0.clone());
                let handler = Handler { id, spec: *spec, about, rests_on, shared, orders, early: VecDeque::new() };
                crate::threads::start(|| handler.run())?;
                handlers.insert(id, sender);
            }
            (CommandOrder::Stop, Some(_)) => {
                handlers.remove(&id);
                drop(handlers);
                let _watch = self.0.watch.lock();
                self.0.watch_changed.notify_all();
            }
            (order, Some(handler)) => _ = handler.send(order),
            (order, None) => return Ok(Some(order)),
        }
        Ok(None)
    }

    pub fn see_log(&self, attempt: AttemptId, name: &str, text: Bytes) {
        self.0.watch.lock().log(attempt, name, text);
    }

    pub fn see_attachment(&self, attempt: AttemptId, piece: &offshoot_graph::Attachment) {
        self.0.watch.lock().attach(attempt, piece);
    }

    pub fn folders(&self) -> crate::Folders {
        crate::Folders(self.0.clone())
    }

    pub fn chunks(&self) -> crate::Chunks {
        crate::Chunks::on_root(self.0.store.clone())
    }

    pub fn remember(&self, attempt: AttemptId, memo: Memo) {
        match memo {
            Memo::Started { name, subject } => match subject.cached_on {
                None => self.0.notebook.lock().start(attempt, name, subject),
                Some(_) if self.0.store.settings.place.is_none() => {}
                Some(platform) => self.0.watch.lock().start(attempt, name, subject.step, subject.identity, platform),
            },
            Memo::Unheard => self.0.notebook.lock().note_unheard_engine(),
            Memo::Ended { finished, tests } => {
                let finished = self.0.watch.lock().end(attempt, finished, tests);
                self.0.watch_changed.notify_all();
                self.0.notebook.lock().end(attempt, finished);
            }
        }
    }

    /// Stops the requests, and brings the cache within its limit. A run that `may_be_reused` keeps its notes.
    pub fn close(&self, may_be_reused: bool) {
        self.0.notebook.lock().close(may_be_reused);
        self.0.handlers.lock().clear();
        if let Err(error) = self.0.store.trim_at_last() {
            self.0.warn(&error);
        }
    }
}

impl Shared {
    pub fn warn(&self, error: &std::io::Error) {
        self.warned.call_once(|| (self.hooks.warn)(format!("the run goes on without some of the cache: {error}")));
    }
}

impl Handler {
    fn run(mut self) {
        let outcome = match self.about.task {
            CacheTask::Fetch => self.fetch(),
            CacheTask::Reuse => self.reuse(),
            CacheTask::Keep => self.keep(),
        };
        self.shared.handlers.lock().remove(&self.id);
        self.tell(CommandEvent::Finished(outcome.unwrap_or(CommandOutcome::Lost)));
    }

    pub fn tell(&self, event: CommandEvent) {
        (self.shared.hooks.event)(self.id, event);
    }

    /// The attempt at the command whose account `fits`. Word of its end may still be on the way.
    pub fn attempt_that(&self, fits: impl Fn(&Finished) -> bool) -> Result<Option<(Box<Finished>, Watched)>, Stopped> {
        let (mut watch, deadline) = (self.shared.watch.lock(), Instant::now() + ANSWER_WAIT_MAX);
        loop {
            if !self.shared.handlers.lock().contains_key(&self.id) {
                return Err(Stopped);
            }
            let found = watch.take(&self.about.name, &fits);
            if found.is_some()
                || !watch.is_running(&self.about.name, &self.about.identity)
                || self.shared.watch_changed.wait_until(&mut watch, deadline).timed_out()
            {
                return Ok(found);
            }
        }
    }

    /// Waits for the first order that is `wanted`.
    pub fn order(&mut self, wanted: impl Fn(&CommandOrder) -> bool) -> Result<CommandOrder, Stopped> {
        loop {
            if let Some(at) = self.early.iter().position(&wanted) {
                return Ok(self.early.remove(at).expect("it was found"));
            }
            match self.orders.recv().map_err(|_| Stopped)? {
                CommandOrder::RestsOn(provenance) => self.rests_on = provenance,
                order => self.early.push_back(order),
            }
        }
    }

    /// The next pieces on any of these inputs, or `None` for the end of one.
    pub fn input(&mut self, inputs: std::ops::Range<usize>) -> Result<(usize, Option<Vec<Piece>>), Stopped> {
        use CommandOrder::{EndInput, Feed};
        match self.order(|order| matches!(order, Feed { input, .. } | EndInput { input } if inputs.contains(input)))? {
            Feed { input, pieces } => {
                self.tell(CommandEvent::Fed { input });
                Ok((input, Some(pieces)))
            }
            EndInput { input } => Ok((input, None)),
            _ => unreachable!("no other is wanted"),
        }
    }

    /// Those of the command's inputs, which are the request's first.
    pub fn digests(&mut self) -> Result<Vec<String>, Stopped> {
        let mut digests = vec![String::new(); self.spec.inputs().len()];
        let mut open = digests.len();
        while open > 0 {
            match self.input(0..digests.len())? {
                (input, Some(pieces)) => digests[input] = item::take(&mut pieces[0].parts().1.clone()).to_text(),
                (_, None) => open -= 1,
            }
        }
        // An input ends without its digest only if the request is no longer wanted.
        if digests.iter().any(String::is_empty) { Err(Stopped) } else { Ok(digests) }
    }
}
