//! A panic in a user's treatment fails its step. Any other is a bug of ours, and stops the engine.

use offshoot_treatment::Fault;
use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};

thread_local! {
    static IS_IN_USER_CODE: Cell<bool> = const { Cell::new(false) };
}

/// Otherwise a thread would end alone, and whatever waits for it would wait for ever.
pub fn abort_on_own_panics() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        if offshoot_os::is_starting_runtime() {
            return;
        }
        report(info);
        if !IS_IN_USER_CODE.get() {
            std::process::abort();
        }
    }));
}

pub fn guarded<T>(user_code: impl FnOnce() -> Result<T, Fault>) -> Result<T, Fault> {
    IS_IN_USER_CODE.set(true);
    let result = panic::catch_unwind(AssertUnwindSafe(user_code));
    IS_IN_USER_CODE.set(false);
    result.unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or_else(|| panic.downcast_ref().copied());
        Err(Fault::Failed(format!("it panicked: {}", message.unwrap_or("with no message"))))
    })
}
