//! A program's source files, from the disk or from a run's record.

use crate::error::{Error, Result};
use offshoot_graph::{Program, Release};
use offshoot_lang::Diagnostics;
use offshoot_lang::limits::SOURCE_BYTES_MAX;
use offshoot_treatment::Registry;
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sources {
    pub main: String,
    /// By the names that the compiler asks for.
    pub files: BTreeMap<String, String>,
    #[serde(rename = "edition", default = "Release::unrecorded")]
    release: Release,
}

impl Sources {
    /// Compiles the program at `path`, and keeps every file that it used.
    pub fn read(path: &str, registry: &Registry) -> Result<(Self, Program)> {
        Self::read_accepted(None, path, registry)
    }

    /// The same for a program that a service of some `release` has accepted.
    pub fn read_accepted(release: Option<Release>, path: &str, registry: &Registry) -> Result<(Self, Program)> {
        let files = RefCell::new(BTreeMap::new());
        let load = |name: &str| {
            let mut bytes = Vec::new();
            File::open(name)?.take(SOURCE_BYTES_MAX as u64 + 1).read_to_end(&mut bytes)?;
            // A file that isn't UTF-8 doesn't compile, so nothing is lost.
            files.borrow_mut().insert(name.to_owned(), String::from_utf8_lossy(&bytes).into_owned());
            Ok(bytes)
        };
        let program = match release {
            Some(_) => offshoot_lang::compile_recorded(path, &load, registry),
            None => offshoot_lang::compile(path, &load, registry),
        };
        let release = release.unwrap_or(Release::CURRENT);
        let program = program.map_err(|diagnostics| not_compiled(release, diagnostics))?;
        Ok((Self { main: path.into(), files: files.into_inner(), release }, program))
    }

    /// The release that began or accepted the run.
    pub fn release(&self) -> Release {
        self.release
    }

    pub fn compile(&self, registry: &Registry) -> Result<Program> {
        let load =
            |name: &str| self.files.get(name).map(|text| text.clone().into()).ok_or(io::ErrorKind::NotFound.into());
        offshoot_lang::compile_recorded(&self.main, &load, registry)
            .map_err(|diagnostics| not_compiled(self.release, diagnostics))
    }
}

fn not_compiled(release: Release, diagnostics: Diagnostics) -> Error {
    if release == Release::CURRENT {
        return diagnostics.into();
    }
    crate::changes::refusal(release, &format!("is no longer valid:\n{}", diagnostics.render(false).trim_end()))
}
