//! Gives small objects to mimalloc while the heap is lavish. It is several times as fast at them as glibc's one arena,
//! but keeps pages for each thread, which an idle engine or one near its limit can't afford.

use libmimalloc_sys::{
    mi_any_heap_contains, mi_collect, mi_free, mi_malloc, mi_option_allow_thp, mi_option_set, mi_process_init,
};
use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const SMALL_BYTES_MAX: usize = 4 << 10;
/// What `mi_malloc` gives any object that is at least this large.
const ALIGN_MAX: usize = 16;

static IS_IN_USE: AtomicBool = AtomicBool::new(false);

/// Each thread uses a little of many of mimalloc's pages, so huge ones would be cleared for nothing.
pub fn tune() {
    // SAFETY: it may be started any number of times, and the option is read only when memory is mapped.
    unsafe {
        // If it started with the option off, it would forbid huge pages to the whole process and to its commands.
        mi_process_init();
        mi_option_set(mi_option_allow_thp, 0);
    }
}

pub fn set_in_use(is_in_use: bool) {
    IS_IN_USE.store(is_in_use, Relaxed);
}

pub fn trim() {
    // SAFETY: it touches only what is free.
    unsafe { mi_collect(true) };
}

/// The `#[global_allocator]` of an engine's binary.
pub struct Allocator;

fn is_small(layout: Layout) -> bool {
    layout.size() <= SMALL_BYTES_MAX && layout.align() <= ALIGN_MAX.min(layout.size())
}

fn goes_to_mimalloc(layout: Layout) -> bool {
    is_small(layout) && IS_IN_USE.load(Relaxed)
}

fn is_mimallocs(object: *mut u8, layout: Layout) -> bool {
    // SAFETY: it takes any address.
    is_small(layout) && unsafe { mi_any_heap_contains(object.cast()) }
}

// SAFETY: each object comes from one of two sound allocators, and its address says which one it goes back to.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the layout is the caller's, and mimalloc gets only those that it aligns well enough.
        unsafe { if goes_to_mimalloc(layout) { mi_malloc(layout.size()).cast() } else { System.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the layout is the caller's.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, object: *mut u8, layout: Layout) {
        // SAFETY: it goes back to where it came from.
        unsafe { if is_mimallocs(object, layout) { mi_free(object.cast()) } else { System.dealloc(object, layout) } }
    }

    unsafe fn realloc(&self, object: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the object and the new size, and the two objects don't overlap.
        unsafe {
            if !is_mimallocs(object, layout) {
                return System.realloc(object, layout, size);
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(object, size.min(layout.size()));
                mi_free(object.cast());
            }
            moved
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn objects_keep_their_bytes_and_alignment_whichever_allocator_is_in_use() {
        let sizes = [1, 8, 24, 100, SMALL_BYTES_MAX, SMALL_BYTES_MAX + 1, 50_000];
        let layouts =
            sizes.into_iter().flat_map(|size| [1, 8, 16, 64].map(|align| Layout::from_size_align(size, align)));
        for (layout, size) in layouts.flatten().flat_map(|layout| sizes.map(|size| (layout, size))) {
            for [first, then] in [[false, true], [true, false], [true, true]] {
                // SAFETY: each object is used within its layout, and freed once.
                unsafe {
                    set_in_use(first);
                    let object = Allocator.alloc(layout);
                    assert_eq!(is_mimallocs(object, layout), first && is_small(layout));
                    object.write_bytes(7, layout.size());
                    set_in_use(then);
                    let moved = Allocator.realloc(object, layout, size);
                    assert_eq!((object.addr() % layout.align(), moved.addr() % layout.align()), (0, 0));
                    assert!(std::slice::from_raw_parts(moved, size.min(layout.size())).iter().all(|&byte| byte == 7));
                    Allocator.dealloc(moved, Layout::from_size_align(size, layout.align()).unwrap());
                }
            }
        }
    }
}
