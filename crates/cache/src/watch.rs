//! The attempts at cached commands: their logs while they run, and then their accounts until they are kept.

use bytes::Bytes;
use offshoot_commands::{MergedMask, SecretForms};
use offshoot_core::{AttemptId, Finished};
use offshoot_graph::StepId;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

/// Of a longer log, only the end is kept.
const LOG_BYTES_MAX: usize = 1 << 20;

pub struct Watch {
    /// All of the run's. A command's own engine hides only those that it was given.
    secrets: Arc<SecretForms>,
    running: HashMap<AttemptId, Watched>,
    /// By step, so that a later attempt takes the place of one that was never kept.
    ended: HashMap<StepId, (Box<Finished>, Watched)>,
}

pub struct Watched {
    name: String,
    step: StepId,
    identity: [u8; 32],
    pub platform: String,
    /// By what follows the command's name in the log's.
    logs: BTreeMap<String, Log>,
}

struct Log {
    mask: MergedMask,
    text: VecDeque<u8>,
    is_cut: bool,
}

impl Watch {
    pub fn new(secrets: &[Bytes]) -> Self {
        Self { secrets: SecretForms::new(secrets).into(), running: HashMap::new(), ended: HashMap::new() }
    }

    pub fn start(&mut self, attempt: AttemptId, name: String, step: StepId, identity: [u8; 32], platform: String) {
        self.running.insert(attempt, Watched { name, step, identity, platform, logs: BTreeMap::new() });
    }

    pub fn log(&mut self, attempt: AttemptId, name: &str, text: Bytes) {
        let Some(watched) = self.running.get_mut(&attempt) else { return };
        let blank = || Log { mask: MergedMask::new(self.secrets.clone()), text: VecDeque::new(), is_cut: false };
        let log = watched.logs.entry(name.strip_prefix(&watched.name).unwrap_or(name).into()).or_insert_with(blank);
        log.text.extend(log.mask.pass(text));
        log.is_cut |= log.text.drain(..log.text.len().saturating_sub(LOG_BYTES_MAX)).len() > 0;
    }

    /// Gives the account back if the attempt isn't of a cached command.
    pub fn end(&mut self, attempt: AttemptId, finished: Option<Box<Finished>>) -> Option<Box<Finished>> {
        let Some(watched) = self.running.remove(&attempt) else { return finished };
        self.ended.extend(finished.map(|finished| (watched.step, (finished, watched))));
        None
    }

    pub fn is_running(&self, name: &str, identity: &[u8; 32]) -> bool {
        self.running.values().any(|it| it.identity == *identity && it.name == name)
    }

    /// Takes an attempt whose account `fits`.
    pub fn take(&mut self, name: &str, fits: impl Fn(&Finished) -> bool) -> Option<(Box<Finished>, Watched)> {
        Some(self.ended.extract_if(|_, (it, watched)| watched.name == name && fits(it)).next()?.1)
    }
}

impl Watched {
    /// One for each step.
    pub fn into_logs(mut self, steps: &[String]) -> Vec<Bytes> {
        let names = steps.iter().map(|step| format!("/{step}")).chain(steps.is_empty().then(String::new));
        let whole = |Log { mut mask, text, is_cut }| {
            let notice = if is_cut { "[the cache has kept only the end of this log]\n" } else { "" };
            notice.bytes().chain(text).chain(mask.flush()).collect()
        };
        names.map(|name| self.logs.remove(&name).map(whole).unwrap_or_default()).collect()
    }
}
