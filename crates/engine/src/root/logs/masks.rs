//! Hides the run's secrets in every log once more, as an engine masks each stream by itself, and a cached log is from
//! another run.

use super::limit::Part;
use offshoot_commands::{MergedMask, SecretForms};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How long the possible start of a secret is held back.
const HOLD_MAX: Duration = Duration::from_secs(1);
/// How long it is remembered after that, in case the rest follows.
const REMEMBER_MAX: Duration = Duration::from_secs(60);

pub struct Masks {
    forms: Arc<SecretForms>,
    /// The logs that stopped in the middle of a possible secret, by name and attempt, and when.
    open: BTreeMap<(String, u32), (MergedMask, Instant)>,
}

impl Masks {
    pub fn new(forms: SecretForms) -> Self {
        Self { forms: forms.into(), open: BTreeMap::new() }
    }

    pub fn is_holding(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn pass(&mut self, Part { name, attempt, text }: Part) -> Part {
        let key = (name, attempt);
        let mut mask = self.open.remove(&key).map_or_else(|| MergedMask::new(self.forms.clone()), |(mask, _)| mask);
        let text = mask.pass(text);
        if mask.is_open() {
            self.open.insert(key.clone(), (mask, Instant::now()));
        }
        Part { name: key.0, attempt, text }
    }

    /// What has been held long enough, or belongs to a log that has ended.
    pub fn release(&mut self, has_ended: impl Fn(&str, u32) -> bool) -> Vec<Part> {
        let (mut parts, now) = (Vec::new(), Instant::now());
        self.open.retain(|(name, attempt), (mask, since)| {
            let text =
                if has_ended(name, *attempt) || now - *since >= HOLD_MAX { mask.flush() } else { Default::default() };
            parts.extend((!text.is_empty()).then(|| Part { name: name.clone(), attempt: *attempt, text }));
            now - *since < REMEMBER_MAX
        });
        parts
    }
}
