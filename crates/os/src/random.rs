//! Numbers that must differ between processes.

/// It is never 0. `fastrand` won't do: its seed is the clock, so processes that start together can draw the same numbers.
pub fn random_id() -> u64 {
    getrandom::u64().expect("the system gives random numbers").max(1)
}
