//! What engines must agree on before they talk, so that none runs other code than the root would.

use offshoot_treatment::Registry;
use std::io;
use std::sync::OnceLock;

/// Set if the binary has treatments of its own, to the version that it gives them.
static OWN_VERSION: OnceLock<Option<&'static str>> = OnceLock::new();

/// `own` holds only what the binary adds to Offshoot.
pub fn note_own_treatments(own: &Registry) {
    if own.iter().next().is_some() {
        _ = OWN_VERSION.set(own.version());
    }
}

/// Offshoot's version, and that of any other treatments.
pub(crate) fn version() -> io::Result<String> {
    let offshoot = env!("CARGO_PKG_VERSION");
    Ok(own_version()?.map_or(offshoot.into(), |own| format!("{offshoot} with treatments of {own}")))
}

/// That of the binary's own treatments, if it has any. If they have no version, the binary's hash stands for it.
pub fn own_version() -> io::Result<Option<String>> {
    Ok(match OWN_VERSION.get() {
        None => None,
        Some(Some(own)) => Some(format!("version {own:.100}")),
        Some(None) => {
            let binary = std::fs::File::open(offshoot_os::follow_program(std::env::current_exe()?))?;
            let hash = blake3::Hasher::new().update_reader(binary)?.finalize();
            Some(format!("build {}", &hash.to_hex()[..16]))
        }
    })
}
