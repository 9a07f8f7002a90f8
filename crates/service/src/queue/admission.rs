//! Checks a submission before it is accepted, so that a mistake is told to its author at once.

use super::{Queue, labels, local_paths, persist};
use crate::model::Submission;
use crate::{Error, Result, ServeOptions, blocking};
use offshoot_graph::{Program, Release, Value};
use offshoot_pipelines::RESERVED_PREFIX;
use offshoot_treatment::Registry;
use std::io;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

const NAME_BYTES_MAX: usize = 200;
/// Most file systems allow 255 for each part.
const FILE_NAME_BYTES_MAX: usize = 255;
/// Parameters end up in commands' arguments and variables, for each of which Linux allows 128 KiB.
const WORDS_BYTES_MAX: usize = 100 << 10;
/// An `event` may list every file of a repository.
const TRIGGERED_WORDS_BYTES_MAX: usize = 4 << 20;

pub fn check(submission: &Submission, team: &str, queue: &Queue) -> Result<Program> {
    check_names(submission).map_err(Error::Invalid)?;
    check_not_reserved(submission)?;
    labels::check(&submission.labels)?;
    check_words(submission, &queue.options)?;
    queue.uploads.check(team, submission)?;
    let program = compile(submission, Release::CURRENT, &queue.registry)?;
    queue.options.policy.admit(&submission.options, &program)?;
    let arguments = offshoot_lang::bind_arguments(&program, &submission.arguments()).map_err(Error::Invalid)?;
    offshoot_run::secrets::check(&program, &arguments, &submission.secrets)?;
    if let Some(allowed) = queue.options.teams.secrets_allowed_to(team) {
        offshoot_run::secrets::check_unsent(&program, &arguments, &submission.secrets, &allowed)?;
    }
    if queue.is_shared() {
        check_movable(submission, &program, &arguments, &queue.options.shared_path)?;
    }
    Ok(program)
}

fn check_not_reserved(submission: &Submission) -> Result {
    let mut names = submission.group.iter().chain(submission.options.get("cache-scope"));
    if submission.trigger.is_none() && names.any(|name| name.starts_with(RESERVED_PREFIX)) {
        return Err(Error::Invalid(format!(
            "only a pipeline's run has a group or a scope that starts with `{RESERVED_PREFIX}`"
        )));
    }
    Ok(())
}

/// Any replica may start a run, and any other may finish it.
fn check_movable(submission: &Submission, program: &Program, arguments: &[Value], shared: &[PathBuf]) -> Result {
    let directory = submission.directory.as_ref().map(PathBuf::from);
    let mut paths = directory.into_iter().chain(local_paths::find(program, arguments, shared));
    paths.find_map(|path| offshoot_storage::objection_to(&path, shared)).map_or(Ok(()), |why| Err(Error::Invalid(why)))
}

/// Whether it shows no path beyond its own folder, and has brought all its secrets.
pub fn is_self_contained(submission: &Submission, release: Release, registry: &Registry) -> bool {
    let check = || {
        let program = compile(submission, release, registry)?;
        let arguments = offshoot_lang::bind_arguments(&program, &submission.arguments()).map_err(Error::Invalid)?;
        let are_sent = offshoot_run::secrets::are_all_sent(&program, &arguments, &submission.secrets);
        check_movable(submission, &program, &arguments, &[]).map(|()| are_sent)
    };
    check().unwrap_or(false)
}

fn check_names(
    Submission { program, files, directory, name, upload, group, supersede, .. }: &Submission,
) -> Result<(), String> {
    if files.len() > offshoot_lang::limits::FILES_MAX {
        return Err(format!("a program may have at most {} files", offshoot_lang::limits::FILES_MAX));
    }
    for file in files.keys().chain([program]) {
        if file.len() > FILE_NAME_BYTES_MAX {
            return Err(format!("a file's name may have at most {FILE_NAME_BYTES_MAX} bytes"));
        }
        offshoot_filetree::check_relative(file.as_bytes())?;
        if let Some((end, _)) = file.match_indices('/').find(|(end, _)| files.contains_key(&file[..*end])) {
            return Err(format!("`{}` is both a file and a folder", &file[..end]));
        }
    }
    if name.as_ref().is_some_and(|name| name.len() > NAME_BYTES_MAX) {
        return Err(format!("a run's name may have at most {NAME_BYTES_MAX} bytes"));
    }
    match group {
        None if *supersede => return Err("only a run with a group can supersede others".into()),
        Some(group) if group.trim().is_empty() || group.len() > NAME_BYTES_MAX || group.contains(char::is_control) => {
            return Err(format!("a group's name is one line of 1 to {NAME_BYTES_MAX} bytes"));
        }
        _ => {}
    }
    match directory.as_deref().map(Path::new) {
        Some(_) if !upload.is_empty() => {
            Err("an upload goes in the run's own folder, so it can't have a directory".into())
        }
        Some(path) if !path.is_absolute() || !path.is_dir() => {
            Err(format!("`{}` is not the absolute path of a folder on the service's machine", path.display()))
        }
        _ => Ok(()),
    }
}

fn check_words(submission: &Submission, service: &ServeOptions) -> Result {
    let options = submission.given_options()?;
    let words: Vec<_> = options.words().chain(submission.arguments()).collect();
    let bytes_max = if submission.trigger.is_some() { TRIGGERED_WORDS_BYTES_MAX } else { WORDS_BYTES_MAX };
    if words.iter().map(String::len).sum::<usize>() > bytes_max {
        return Err(Error::Invalid(format!(
            "parameters and options may hold at most {} KiB together",
            bytes_max >> 10
        )));
    }
    if words.iter().any(|word| word.contains('\0')) {
        return Err(Error::Invalid("a parameter or an option has a zero byte".into()));
    }
    if let Some(name) = submission.parameters.keys().find(|name| name.contains('=')) {
        let start = name.split('=').next().unwrap_or_default();
        return Err(Error::Invalid(format!("the name of a parameter can't have `=`, as one has after `{start}`")));
    }
    let options = options.parse()?;
    // A default that is over a cap is lowered instead.
    for (name, bytes, cap) in
        [("memory", options.memory, service.memory_max), ("spool", options.spool, service.spool_max)]
    {
        if let Some(cap) = cap.filter(|&cap| bytes > cap && submission.options.contains_key(name)) {
            return Err(Error::Invalid(format!("--{name} is over the service's --{name}-max, which is {cap} bytes")));
        }
    }
    Ok(())
}

/// Never reads the service's own disk.
pub fn compile(submission: &Submission, edition: Release, registry: &Registry) -> Result<Program> {
    let load = |name: &str| {
        let text = plain_name(name).and_then(|name| submission.files.get(&name));
        text.map(|text| text.clone().into()).ok_or_else(|| io::Error::other("it is not among the submitted files"))
    };
    let program = match edition {
        Release::CURRENT => offshoot_lang::compile(&submission.program, &load, registry),
        _ => offshoot_lang::compile_recorded(&submission.program, &load, registry),
    };
    Ok(program.map_err(offshoot_run::Error::from)?)
}

/// `None` if it isn't known.
pub async fn stored_program(queue: &Arc<Queue>, id: &str) -> Option<Program> {
    let (submission, edition) =
        (persist(|| queue.submission(id)).await?, persist(|| queue.row_if_any(id)).await?.edition);
    let registry = queue.registry.clone();
    blocking(move || compile(&submission, edition, &registry)).await.ok()
}

/// Resolves `.` and `..`. `None` if the path leaves its folder.
pub fn plain_name(path: &str) -> Option<String> {
    let mut parts = Vec::new();
    for part in Path::new(path).components() {
        match part {
            Component::Normal(name) => parts.push(name.to_str()?),
            Component::ParentDir => _ = parts.pop()?,
            Component::CurDir => {}
            Component::RootDir | Component::Prefix(_) => return None,
        }
    }
    Some(parts.join("/"))
}
