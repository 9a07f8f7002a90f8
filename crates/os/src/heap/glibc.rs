//! The settings of glibc's allocator.

use super::{Thrift, small};
use std::sync::OnceLock;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Where the heap ended before there was any stream data.
static START: OnceLock<usize> = OnceLock::new();

/// Call it before any thread starts.
pub fn tune_allocator() {
    // Buffers are freed by other threads than made them, and every arena would keep its own peak.
    set(libc::M_ARENA_MAX, 1);
    Heap::default().set_thrift(Thrift::Usual);
    if x!("X_MITHP", 1) == 0 {
        unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_allow_thp, 0) };
    }
    START.get_or_init(end);
}

fn set(setting: i32, value: i32) {
    // SAFETY: `mallopt` takes the allocator's lock and changes only this setting.
    unsafe { libc::mallopt(setting, value) };
}

fn end() -> usize {
    // SAFETY: with 0 it only reads.
    unsafe { libc::sbrk(0) as usize }
}

#[derive(Default)]
pub struct Heap {
    /// Where it ended when it was last given huge pages, if it has them.
    huge_end: Option<usize>,
}

impl Heap {
    /// With its holes.
    pub fn bytes(&self) -> u64 {
        START.get().map_or(0, |start| end().saturating_sub(*start) as u64)
    }

    pub fn set_thrift(&mut self, thrift: Thrift) {
        let is_lavish = thrift == Thrift::Lavish;
        // Larger values get a mapping of their own, which `free` gives back.
        set(libc::M_MMAP_THRESHOLD, if thrift == Thrift::Frugal { 128 << 10 } else { 2 << 20 });
        // Room for the buffers in flight on a busy stream, so that the heap doesn't shrink and grow for each.
        set(libc::M_TRIM_THRESHOLD, if is_lavish { (x!("X_PAD", 16) as i32 + 32) << 20 } else { 8 << 20 });
        // It grows in long steps, so that most of each is still untouched when `follow_growth` sees it.
        set(libc::M_TOP_PAD, if is_lavish { (x!("X_PAD", 16) as i32) << 20 } else { 128 << 10 });
        small::set_in_use(is_lavish);
        if is_lavish {
            self.huge_end = Some(advise(libc::MADV_HUGEPAGE));
        } else if self.huge_end.take().is_some() {
            advise(libc::MADV_NOHUGEPAGE);
        }
    }

    /// Gives what a lavish heap has grown by huge pages too.
    pub fn follow_growth(&mut self) {
        if self.huge_end.is_some_and(|advised| advised != end()) {
            self.huge_end = Some(advise(libc::MADV_HUGEPAGE));
        }
    }

    /// Gives its holes back to the system.
    pub fn trim(&self) {
        // SAFETY: it takes the allocator's lock, and touches only what is free.
        unsafe { libc::malloc_trim(0) };
        small::trim();
    }
}

/// Gives the heap's end.
fn advise(advice: i32) -> usize {
    let end = end();
    let start = START.get().map_or(end, |start| start.next_multiple_of(HUGE_PAGE_BYTES));
    // SAFETY: this advice changes no content, and is ignored for what is no longer mapped.
    unsafe { libc::madvise(start as *mut _, end.saturating_sub(start), advice) };
    end
}
