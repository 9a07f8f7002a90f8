//! Takes the core's orders for errands, each of which has a thread, and watches the commands whose results are kept.

use crate::reuse::{Earlier, Notebook, Taken};
use crate::store::{Settings, Store};
use bytes::Bytes;
use offshoot_core::{CommandEnding, CommandOrder, Event, Finished};
use offshoot_graph::{CacheErrand, CacheTask, CommandEvent, CommandOutcome, CommandSpec, Piece, item};
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once, OnceLock, mpsc};

/// Of a longer log, only the end is kept.
const LOG_BYTES_MAX: usize = 1 << 20;

/// How the cache is heard. They are called only from its own threads.
pub struct Hooks {
    pub event: Box<dyn Fn(u64, CommandEvent) + Send + Sync>,
    /// With the command's name, and why.
    pub missed: Box<dyn Fn(String, String) + Send + Sync>,
    pub warn: fn(String),
}

/// No method blocks, but [`Self::close`].
pub struct Desk(Arc<Shared>);

pub(crate) struct Shared {
    pub store: Arc<Store>,
    pub hooks: Hooks,
    pub scratch: PathBuf,
    errands: Mutex<HashMap<u64, mpsc::Sender<CommandOrder>>>,
    /// The latest attempt at each command whose result is to be kept, by its name.
    pub watched: Mutex<HashMap<String, Watched>>,
    notebook: Mutex<Notebook>,
    /// It is read when it is first needed.
    pub earlier: OnceLock<Earlier>,
    pub taken: Mutex<Taken>,
    warned: Once,
}

pub(crate) struct Watched {
    pub platform: String,
    /// By what follows the command's name in the log's, with whether its start was dropped.
    logs: BTreeMap<String, (VecDeque<u8>, bool)>,
}

/// One attempt at an errand.
pub(crate) struct Errand {
    id: u64,
    pub spec: CommandSpec,
    pub about: CacheErrand,
    pub shared: Arc<Shared>,
    orders: mpsc::Receiver<CommandOrder>,
    /// Those that came before their turn. The core has at most one outstanding for each port.
    early: VecDeque<CommandOrder>,
}

/// The core wants no more of an errand.
pub(crate) struct Stopped;

impl Desk {
    /// The cache isn't touched before the first errand. `state` and `scratch` are local folders.
    pub fn new(settings: Settings, state: &Path, scratch: PathBuf, hooks: Hooks) -> Self {
        let taken = Taken::new(state).into();
        let (notebook, earlier) = (Notebook::new(state, settings.reuses.clone()).into(), OnceLock::new());
        let (store, errands, watched) = (Arc::new(Store::new(settings)), Mutex::default(), Mutex::default());
        Self(Arc::new(Shared {
            store,
            hooks,
            scratch,
            errands,
            watched,
            notebook,
            earlier,
            taken,
            warned: Once::new(),
        }))
    }

    /// Gives the order back, unless it is for an errand. An error means that the system has no thread for one.
    pub fn obey(&self, id: u64, order: CommandOrder) -> std::io::Result<Option<CommandOrder>> {
        let mut errands = self.0.errands.lock();
        match (order, errands.get(&id)) {
            (CommandOrder::Spawn(mut spec), _) if spec.errand.is_some() => {
                let ((sender, orders), about) = (mpsc::channel(), *spec.errand.take().expect("it has one"));
                let errand = Errand { id, spec: *spec, about, shared: self.0.clone(), orders, early: VecDeque::new() };
                crate::threads::start(|| errand.run())?;
                errands.insert(id, sender);
            }
            (CommandOrder::Stop, Some(_)) => _ = errands.remove(&id),
            (order, Some(errand)) => _ = errand.send(order),
            (order, None) => return Ok(Some(order)),
        }
        Ok(None)
    }

    pub fn see_event(&self, event: &Event) {
        match event {
            Event::CommandStarted { name, cached_on: Some(platform), .. } if self.0.store.settings.place.is_some() => {
                self.0
                    .watched
                    .lock()
                    .insert(name.clone(), Watched { platform: platform.clone(), logs: BTreeMap::new() });
            }
            Event::CommandFinished { name, outcome: CommandEnding::Failed, .. } => {
                _ = self.0.watched.lock().remove(name)
            }
            _ => {}
        }
    }

    pub fn see_log(&self, name: &str, text: &[u8]) {
        let mut watched = self.0.watched.lock();
        let mut ends = name.match_indices('/').map(|(at, _)| at).chain([name.len()]);
        let Some(end) = ends.rfind(|&end| watched.contains_key(&name[..end])) else { return };
        let logs = &mut watched.get_mut(&name[..end]).expect("it was found").logs;
        let (log, is_cut) = logs.entry(name[end..].into()).or_default();
        log.extend(text);
        *is_cut |= log.drain(..log.len().saturating_sub(LOG_BYTES_MAX)).len() > 0;
    }

    pub fn folders(&self) -> crate::FolderDepot {
        crate::FolderDepot(self.0.store.clone())
    }

    pub fn remember(&self, finished: Box<Finished>) {
        self.0.notebook.lock().add(finished);
    }

    /// Stops the errands, and brings the cache within its limit. A run that `may_be_reused` keeps its notes.
    pub fn close(&self, may_be_reused: bool) {
        self.0.notebook.lock().close(may_be_reused);
        self.0.errands.lock().clear();
        if let Err(error) = self.0.store.briefly(Store::trim) {
            self.0.warn(&error);
        }
    }
}

impl Shared {
    pub fn warn(&self, error: &std::io::Error) {
        self.warned.call_once(|| (self.hooks.warn)(format!("the run goes on without some of the cache: {error}")));
    }
}

impl Watched {
    /// One for each step.
    pub fn into_logs(mut self, steps: &[String]) -> Vec<Bytes> {
        let names = steps.iter().map(|step| format!("/{step}")).chain(steps.is_empty().then(String::new));
        let whole = |(log, is_cut): (VecDeque<u8>, bool)| {
            let notice = if is_cut { "[the cache has kept only the end of this log]\n" } else { "" };
            notice.bytes().chain(log).collect()
        };
        names.map(|name| whole(self.logs.remove(&name).unwrap_or_default())).collect()
    }
}

impl Errand {
    fn run(mut self) {
        let outcome = match self.about.task {
            CacheTask::Fetch => self.fetch(),
            CacheTask::Reuse => self.reuse(),
            CacheTask::Keep => self.keep(),
        };
        self.shared.errands.lock().remove(&self.id);
        self.tell(CommandEvent::Finished(outcome.unwrap_or(CommandOutcome::Lost)));
    }

    pub fn tell(&self, event: CommandEvent) {
        (self.shared.hooks.event)(self.id, event);
    }

    /// Waits for the first order that is `wanted`.
    pub fn order(&mut self, wanted: impl Fn(&CommandOrder) -> bool) -> Result<CommandOrder, Stopped> {
        loop {
            if let Some(at) = self.early.iter().position(&wanted) {
                return Ok(self.early.remove(at).expect("it was found"));
            }
            self.early.push_back(self.orders.recv().map_err(|_| Stopped)?);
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

    /// Those of the command's inputs, which are the errand's first.
    pub fn digests(&mut self) -> Result<Vec<String>, Stopped> {
        let mut digests = vec![String::new(); self.spec.inputs().len()];
        let mut open = digests.len();
        while open > 0 {
            match self.input(0..digests.len())? {
                (input, Some(pieces)) => digests[input] = item::take(&mut pieces[0].parts().1.clone()).to_text(),
                (_, None) => open -= 1,
            }
        }
        // An input ends without its digest only if the errand is no longer wanted.
        if digests.iter().any(String::is_empty) { Err(Stopped) } else { Ok(digests) }
    }
}
