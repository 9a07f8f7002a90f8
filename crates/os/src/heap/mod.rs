//! The allocator's settings. Only glibc needs any.

/// How the heap trades resident memory for speed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Thrift {
    /// Freed stream buffers serve again without page faults, while resident memory stays near what is live.
    Usual,
    /// For a busy engine: the heap has huge pages and keeps more of what is freed, and each thread has its own room
    /// for small objects.
    Lavish,
    /// Buffers get mappings of their own. That costs page faults, but leaves no holes in the heap.
    Frugal,
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod glibc;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod small;

#[cfg(all(target_os = "linux", target_env = "gnu"))]
pub use {
    glibc::{Heap, tune_allocator},
    small::Allocator,
};
#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub use {
    std::alloc::System as Allocator,
    untuned::{Heap, tune_allocator},
};

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
mod untuned {
    pub fn tune_allocator() {}

    #[derive(Default)]
    pub struct Heap {}

    impl Heap {
        pub fn bytes(&self) -> u64 {
            0
        }

        pub fn set_thrift(&mut self, _: super::Thrift) {}

        pub fn follow_growth(&mut self) {}

        pub fn trim(&self) {}
    }
}
