//! Keeps what this process knows from the commands on its machine. Only Linux is covered.

/// What becomes of a variable.
#[derive(Clone, Copy, PartialEq)]
pub enum Exposure {
    Shown,
    /// This process and its children still have it, but `/proc` and `ps` no longer show it.
    Concealed,
    /// It is empty from now on.
    Forgotten,
}

/// No other thread may be changing the environment, or reading a variable that isn't `Shown`.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn conceal_variables(exposure: impl Fn(&str) -> Exposure) {
    #[cfg(target_os = "linux")]
    // SAFETY: the list ends in a null, and holds writable strings that end in a zero. Their copies are never freed.
    unsafe {
        use std::ffi::{CStr, CString};
        unsafe extern "C" {
            static mut environ: *mut *mut libc::c_char;
        }
        let mut entry = environ;
        while !entry.is_null() && !(*entry).is_null() {
            let (original, text) = (*entry, CStr::from_ptr(*entry).to_bytes().to_vec());
            if let Some(equals) = text.iter().position(|&byte| byte == b'=')
                && let exposure = exposure(&String::from_utf8_lossy(&text[..equals]))
                && exposure != Exposure::Shown
            {
                let kept = if exposure == Exposure::Concealed { &text[..] } else { &text[..=equals] };
                *entry = CString::from_vec_unchecked(kept.into()).into_raw();
                original.add(equals + 1).write_bytes(0, text.len() - equals - 1);
            }
            entry = entry.add(1);
        }
    }
}

/// Only the system's administrator can read this process's memory from now on, and it leaves no core file.
pub fn conceal_memory() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable);
}
