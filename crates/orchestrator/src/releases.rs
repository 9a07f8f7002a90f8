//! The programs of other releases. A run's engines speak only to their own release, so an upgrade keeps the old one.

use crate::protocol::VERSION;
use std::path::PathBuf;
use std::{fs, io};

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Releases {
    /// Keep a copy of this program here, as VERSION/offshoot, and use the others there for runs of their releases. Runs
    /// then finish through an upgrade
    #[arg(id = "releases", long, value_name = "DIR", env = "OFFSHOOT_RELEASES")]
    pub folder: Option<PathBuf>,
    #[arg(skip)]
    earliest: &'static str,
}

impl Releases {
    /// Leaves out those that know nothing of isolation, and would run commands without it.
    pub fn require_isolation(&mut self) {
        self.earliest = "0.3.0";
    }

    /// A copy that is there already is left alone, so the folder may be one that this process can't write.
    pub fn keep_own(&self) -> io::Result<()> {
        let Some(path) = self.path(VERSION).filter(|path| !path.is_file()) else { return Ok(()) };
        let keep = || {
            let folder = path.parent().expect("it is in its version's folder");
            fs::create_dir_all(folder)?;
            let copy = tempfile::NamedTempFile::new_in(folder)?.into_temp_path();
            fs::copy(offshoot_os::follow_program(std::env::current_exe()?), &copy)?;
            fs::File::options().read(true).write(cfg!(windows)).open(&copy)?.sync_all()?;
            copy.persist(&path)?;
            offshoot_os::sync_dir(folder)
        };
        keep().map_err(|error| io::Error::other(format!("cannot keep this program as `{}`: {error}", path.display())))
    }

    /// This release, and those that are kept.
    pub fn versions(&self) -> Vec<String> {
        let entries = self.folder.iter().flat_map(fs::read_dir).flatten().flatten();
        let names = entries.filter_map(|entry| entry.file_name().into_string().ok());
        let mut versions: Vec<_> = names.filter(|name| self.other(name).is_some()).chain([VERSION.into()]).collect();
        versions.sort_by_key(|version| numbers(version));
        versions
    }

    pub fn has(&self, version: &str) -> bool {
        version == VERSION || self.other(version).is_some()
    }

    /// The program of a release that isn't this one.
    pub fn other(&self, version: &str) -> Option<PathBuf> {
        let is_usable = version != VERSION && numbers(version) >= numbers(self.earliest);
        self.path(version).filter(|path| is_usable && path.is_file())
    }

    pub fn is_later(version: &str) -> bool {
        Self::is_after(version, VERSION)
    }

    pub(crate) fn is_after(version: &str, other: &str) -> bool {
        numbers(version) > numbers(other)
    }

    fn path(&self, version: &str) -> Option<PathBuf> {
        let folder = std::path::absolute(self.folder.as_ref()?).ok()?;
        numbers(version).map(|_| folder.join(version).join(format!("offshoot{}", std::env::consts::EXE_SUFFIX)))
    }
}

/// `None` for anything but numbers with dots between, since a version comes from another machine and names a folder.
fn numbers(version: &str) -> Option<Vec<u32>> {
    version.split('.').map(|number| number.parse().ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_programs_in_folders_named_for_versions_count() {
        let folder = tempfile::tempdir().unwrap();
        let mut releases = Releases { folder: Some(folder.path().join("kept")), earliest: "" };
        for name in ["kept/0.10.0", "kept/0.0.9", "kept/old", "kept", "."] {
            fs::create_dir_all(folder.path().join(name)).unwrap();
            fs::write(folder.path().join(name).join(format!("offshoot{}", std::env::consts::EXE_SUFFIX)), "").unwrap();
        }
        fs::create_dir(folder.path().join("kept/0.0.8")).unwrap();
        assert_eq!(releases.versions(), ["0.0.9", VERSION, "0.10.0"]);
        assert!(["..", ".", "", "old", "0.0.8"].iter().all(|version| !releases.has(version)));
        assert!(Releases::is_later("0.10.0") && !Releases::is_later("0.0.9") && !Releases::is_later(""));
        releases.require_isolation();
        assert_eq!(releases.versions(), [VERSION, "0.10.0"]);
    }
}
