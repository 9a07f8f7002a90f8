//! The compiled patterns of a process. One may take 10 MiB, and each item of an `each` has lambdas of its own.
//!
//! Lambdas share one for each text. It is kept for as long as they last, if there is room. If not, it is *borrowed*:
//! it lasts until its thread's step ends, and the next step compiles it again.

use super::Outcome;
use super::pattern::Pattern;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

/// The kept patterns may take as much as this many values, which is a quarter of an engine's memory.
const KEPT_VALUES_MAX: usize = 4;

static IN_USE: Mutex<BTreeMap<Arc<[u8]>, Weak<SharedPattern>>> = Mutex::new(BTreeMap::new());
static KEPT_BYTES: AtomicUsize = AtomicUsize::new(0);
/// One is compiled at a time, since that takes several times its size.
static COMPILING: Mutex<()> = Mutex::new(());

thread_local! {
    static BORROWED: RefCell<Vec<(Weak<SharedPattern>, Measured)>> = const { RefCell::new(Vec::new()) };
}

struct Measured {
    pattern: Pattern,
    bytes: usize,
}

pub(super) struct SharedPattern {
    text: Arc<[u8]>,
    kept: OnceLock<Measured>,
}

/// Ends a step. Says how many bytes of patterns it had borrowed.
pub fn drop_borrowed_patterns() -> usize {
    BORROWED.with_borrow_mut(|borrowed| borrowed.drain(..).map(|(_, it)| it.bytes).sum())
}

impl SharedPattern {
    pub fn of(text: &[u8]) -> Arc<Self> {
        let mut in_use = IN_USE.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(known) = in_use.get(text).and_then(Weak::upgrade) {
            return known;
        }
        let shared = Arc::new(Self { text: text.into(), kept: OnceLock::new() });
        in_use.retain(|_, known| known.strong_count() > 0);
        in_use.insert(shared.text.clone(), Arc::downgrade(&shared));
        shared
    }

    #[inline]
    pub fn with<T>(self: &Arc<Self>, value_bytes_max: usize, work: impl FnOnce(&Pattern) -> Outcome<T>) -> Outcome<T> {
        if let Some(kept) = self.kept.get() {
            return work(&kept.pattern);
        }
        BORROWED.with_borrow_mut(|borrowed| {
            let is_own = |(owner, _): &(Weak<Self>, _)| owner.as_ptr() == Arc::as_ptr(self);
            if !borrowed.iter().any(is_own) {
                borrowed.retain(|(owner, _)| owner.strong_count() > 0);
                borrowed.extend(self.compile(value_bytes_max)?.map(|unkept| (Arc::downgrade(self), unkept)));
            }
            let own = borrowed.iter().find(|it| is_own(it)).map(|(_, it)| it).or_else(|| self.kept.get());
            work(&own.expect("it is borrowed or kept").pattern)
        })
    }

    /// Gives it if there is no room to keep it.
    fn compile(&self, value_bytes_max: usize) -> Outcome<Option<Measured>> {
        let _turn = COMPILING.lock().unwrap_or_else(PoisonError::into_inner);
        if self.kept.get().is_some() {
            return Ok(None);
        }
        let (pattern, bytes) = Pattern::compile_and_measure(&self.text)?;
        if KEPT_BYTES.load(Relaxed) + bytes > value_bytes_max.saturating_mul(KEPT_VALUES_MAX) {
            return Ok(Some(Measured { pattern, bytes }));
        }
        KEPT_BYTES.fetch_add(bytes, Relaxed);
        Ok(self.kept.set(Measured { pattern, bytes }).err())
    }
}

impl Drop for SharedPattern {
    fn drop(&mut self) {
        KEPT_BYTES.fetch_sub(self.kept.get().map_or(0, |kept| kept.bytes), Relaxed);
    }
}
