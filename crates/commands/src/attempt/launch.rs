//! Makes a command's pipes and environment, and has the guard start it.

use super::diagnosis::Program;
use super::folder::Folder;
use super::image::Site;
use super::input::{Input, Unread};
use super::output::{Outlet, Output};
use super::output_pipes::OutputPipe;
use super::services::{PROBE, SERVICE};
use super::timeout::Timer;
use super::{Attempt, KILLED, Step, failure, trouble};
use super::{checkpoint, emit};
use crate::container::cdi::DEVICES_VARIABLE;
use crate::guard::{Awaited, Launch, Process};
use crate::script;
use crate::shortage::Shortage;
use bytes::Bytes;
use offshoot_graph::{CommandOutcome, CommandOutput, CommandSpec, EmitWhen, PIPES_MAX};
use offshoot_os::supervise::{
    ADDED_ENV_VARIABLE, CallPipe, MESSAGE_ENDS_MAX, NamedPipe, PASS_ENV_VARIABLE, PipeEnd, PipeReader, PipeWriter,
    is_shortage,
};
use offshoot_os::{os_str_bytes, path_bytes, path_from_bytes};
use std::io;
use std::sync::Arc;

const _: () = assert!(PIPES_MAX + 5 <= MESSAGE_ENDS_MAX);
/// More than any system accepts. It keeps what the guard is sent small.
const ARGUMENT_BYTES_MAX: usize = 8 << 20;

/// What every command inherits from its engine, in either case.
const INHERITED: &[&str] = &[
    "CUDA_VISIBLE_DEVICES",
    "ROCR_VISIBLE_DEVICES",
    "HTTP_PROXY",
    "HTTPS_PROXY",
    "FTP_PROXY",
    "ALL_PROXY",
    "NO_PROXY",
];
/// And these, unless it has a container. They speak of the machine's files and users.
const INHERITED_OUTSIDE: &[&str] = &[
    "PATH",
    "LD_LIBRARY_PATH",
    "USER",
    "LOGNAME",
    "SSL_CERT_FILE",
    "SSL_CERT_DIR",
    "CURL_CA_BUNDLE",
    "REQUESTS_CA_BUNDLE",
    "NODE_EXTRA_CA_CERTS",
    // Few programs start on Windows without these.
    "SYSTEMROOT",
    "SYSTEMDRIVE",
    "WINDIR",
    "COMSPEC",
    "PATHEXT",
];

pub struct Launched {
    pub process: Arc<Process>,
    pub pid: u32,
    /// If so, it has most likely ended already.
    pub is_brief: bool,
    /// `stdin` if it is given, and then the named pipes.
    pub inputs: Vec<Input>,
    /// `stdout` and `stderr`.
    pub outputs: Vec<Output>,
    pub timer: Timer,
}

/// Each step's arguments. It refuses what could never start, before any files are laid out for it.
pub fn prepare(spec: &CommandSpec) -> Result<Vec<Vec<Bytes>>, String> {
    let steps = std::iter::once(&spec.argv).chain(&spec.later_steps).enumerate();
    let argvs = steps.map(|(step, argv)| match spec.scripts.contains(&step) {
        true => script::argv(script::Author::Command, &argv[0], &spec.env_of(step)),
        false => Ok(argv.clone()),
    });
    let argvs: Vec<_> = argvs.collect::<Result<_, _>>()?;
    let env = || spec.env.iter().chain(spec.step_settings.iter().flat_map(|step| &step.env));
    let texts = || argvs.iter().flatten().chain(env().map(|(_, value)| value));
    if argvs.iter().any(|argv| argv.first().is_none_or(Bytes::is_empty)) {
        Err("the command names no program".into())
    } else if texts().any(|text| text.contains(&0)) {
        Err("an argument or a value in `env` has a zero byte, which no command can be given".into())
    } else if texts().map(Bytes::len).sum::<usize>() > ARGUMENT_BYTES_MAX {
        Err(format!("its arguments and `env` are over {} MiB: pass large values on `stdin`", ARGUMENT_BYTES_MAX >> 20))
    } else if let Some((name, _)) = env().find(|(name, _)| name.is_empty() || name.contains(['=', '\0'])) {
        Err(format!("{name:?} can't be the name of an environment variable"))
    } else if spec.worker && (argvs.len() > 1 || !spec.step_settings.is_empty()) {
        Err("a worker is one program, and can't have steps".into())
    } else if spec.worker && !spec.identities.is_empty() {
        Err("a worker would outlive its token, so it can't have an `identity`".into())
    } else if cfg!(windows) && spec.stdin && argvs.len() > 1 {
        Err("Windows can't tell what a step has left of its input, so several `steps` can't have `stdin` there. \
             Give it in `files`"
            .into())
    } else if spec.pipes.len() + spec.output_pipes.len() > PIPES_MAX {
        Err(format!("a command can have at most {PIPES_MAX} pipes"))
    } else if let Some(name) = spec.pipes.iter().chain(&spec.output_pipes).find(|name| name.contains('/')) {
        Err(format!("{name:?} can't be the name of a pipe"))
    } else {
        Ok(argvs)
    }
}

pub async fn launch(
    attempt: &Attempt,
    folder: &Folder,
    written: &[OutputPipe],
    step: usize,
    argv: &[Bytes],
) -> Step<Launched> {
    launch_at(attempt, folder, &Site::of_command(attempt, folder), written, step, argv).await
}

pub async fn launch_at(
    attempt: &Attempt,
    folder: &Folder,
    site: &Site<'_>,
    written: &[OutputPipe],
    step: usize,
    argv: &[Bytes],
) -> Step<Launched> {
    let (spec, work) = (&attempt.spec, folder.work());
    let needed = if spec.scripts.contains(&step) { ", which `sh` needs," } else { "" };
    let not_started = |cause: &str| {
        CommandOutcome::Failed(format!("`{}`{needed} could not be started: {cause}", String::from_utf8_lossy(&argv[0])))
    };
    let is_in_folder = argv[0].contains(&b'/') && !argv[0].starts_with(b"/");
    let program = Program { name: argv[0].clone(), work, is_in_container: site.container.is_some() };
    if argv[0].contains(&b'/') {
        let program = program.clone();
        attempt
            .resources
            .on_disk(move || program.spoilt_script())
            .await
            .map_or(Ok(()), |cause| Err(not_started(cause)))?;
    }
    attempt.note_launch(step).await;
    let brief_turn = attempt.resources.brevity.turn_for(spec);
    let is_brief = brief_turn.is_some();
    let _turn = if is_brief { brief_turn } else { attempt.guard.turn_to_start().await };
    let mut shortage = Shortage::new(&attempt.resources.activity);
    while !attempt.abandoned.initialized() {
        match try_launch(attempt, (folder, site), written, (step, argv), is_brief).await? {
            Ok(launched) => return Ok(launched),
            Err(error) if is_shortage(&error) => {
                if !matches!(step, SERVICE | PROBE) {
                    remove_pipes(attempt, folder).await;
                }
                shortage.wait(&error).await?;
            }
            Err(error) if !folder.root.exists() => return Err(trouble("its folder has been removed", error)),
            Err(_) if site.container.as_ref().is_some_and(|it| !it.stands()) => {
                return Err(attempt.lose_container().await);
            }
            Err(error)
                if let Some(image) = site.image
                    && error.kind() == io::ErrorKind::NotFound
                    && !is_in_folder =>
            {
                let advice = if argv[0] == "bash" { r#". Use `exec(["sh", "-c", ...])` there"# } else { "" };
                let image = &image.reference;
                return Err(not_started(&format!("it, or its interpreter, isn't in the image `{image}`{advice}")));
            }
            Err(error) => {
                return Err(not_started(&attempt.resources.on_disk(move || program.explain(&error)).await));
            }
        }
    }
    Err(KILLED)
}

/// Whoever opened a named pipe that has no writer any more would wait for ever.
pub async fn remove_pipes(attempt: &Attempt, folder: &Folder) {
    let names: Vec<_> = attempt.spec.pipes.iter().map(|name| folder.work().join(name)).collect();
    attempt.resources.on_disk(move || names.iter().for_each(|name| NamedPipe::remove(name))).await;
}

/// The inner error is a shortage, or the system's reason for not starting the program.
async fn try_launch(
    attempt: &Attempt,
    (folder, site): (&Folder, &Site<'_>),
    written: &[OutputPipe],
    (step, argv): (usize, &[Bytes]),
    is_brief: bool,
) -> Step<io::Result<Launched>> {
    let (spec, mut named) = (&attempt.spec, Vec::new());
    for name in spec.pipes.iter().filter(|_| step == spec.fed_step()) {
        let path = folder.work().join(name);
        match attempt.resources.on_disk(move || NamedPipe::create(&path)).await {
            Ok(pipe) => named.push(pipe),
            Err(error) if is_shortage(&error) => return Ok(Err(error)),
            Err(error) => return Err(failure(&format!("its pipe `{name}` could not be made"), error)),
        }
    }
    let adopter = site.container.as_ref().filter(|_| attempt.is_sandboxed()).map(|it| it.keeper);
    // Of all that the attempt has started, only its services still run.
    let mut timer = Timer::new(adopter, if named.is_empty() { Vec::new() } else { attempt.meter().followed() });
    folder.mounts.get().inspect(|mounts| timer.watch_reads(mounts.reads()));
    let mount_device =
        folder.mounts.get().filter(|_| !site.is_apart).and_then(|mounts| mounts.served.duplicate_device());
    let launch = Launch {
        has_mount_device: mount_device.is_some(),
        is_brief,
        output_pipes: written.iter().filter(|it| it.is_read).map(|it| (it.end.identity(), it.name.clone())).collect(),
        ..describe(attempt, step, argv, folder, site)
    };
    let pipes = Pipes::new(attempt, step, named, &mut timer).and_then(|mut pipes| {
        for pipe in written {
            timer.watch_output(&pipe.reader);
            pipes.ends.push(pipe.end.try_clone()?);
        }
        pipes.ends.extend(mount_device.transpose()?);
        Ok(pipes)
    });
    let Pipes { inputs, mut outputs, ends } = match pipes {
        Ok(pipes) => pipes,
        Err(error) if is_shortage(&error) => return Ok(Err(error)),
        Err(error) => return Err(trouble("its pipes could not be made", error)),
    };
    let process = Arc::new(attempt.guard.launch(launch, ends));
    let started = process.started().await?.inspect(|&pid| attempt.meter().follow(pid));
    started.iter().for_each(|_| attempt.checkpointing.follow(&mut outputs, spec.read));
    Ok(started.map(|pid| Launched { process, pid, is_brief, inputs, outputs, timer: timer.for_process(pid) }))
}

struct Pipes {
    inputs: Vec<Input>,
    outputs: Vec<Output>,
    /// For the guard.
    ends: Vec<PipeEnd>,
}

impl Pipes {
    fn new(attempt: &Attempt, step: usize, named: Vec<(NamedPipe, PipeWriter)>, timer: &mut Timer) -> io::Result<Self> {
        let spec = &attempt.spec;
        let (stdin, stdin_end) = attempt.gives_stdin_to(step).then(PipeWriter::new).transpose()?.unzip();
        let mut unread = stdin_end.as_ref().filter(|_| step < spec.later_steps.len()).map(Unread::new).transpose()?;
        let mut pipes = Self { inputs: Vec::new(), outputs: Vec::new(), ends: Vec::from_iter(stdin_end) };
        for (name, logged) in [(CommandOutput::Stdout, spec.log || !spec.read[0]), (CommandOutput::Stderr, true)] {
            pipes.add_output(Outlet::Standard(name), PipeReader::new()?, logged, step, timer);
        }
        let stdin = stdin.map(|stdin| (None, stdin));
        for (name, pipe) in stdin.into_iter().chain(named.into_iter().map(|(name, pipe)| (Some(name), pipe))) {
            let (end, pipe) = (pipe.duplicate()?, Arc::new(pipe));
            if !spec.worker {
                timer.watch_input(&pipe, end.identity());
            }
            pipes.ends.push(end);
            pipes.inputs.push(Input { writer: pipes.inputs.len(), pipe, name, unread: unread.take() });
        }
        Ok(pipes)
    }

    fn add_output(
        &mut self,
        name: Outlet,
        (pipe, end): (PipeReader, PipeEnd),
        logged: bool,
        step: usize,
        timer: &mut Timer,
    ) {
        let pipe = Arc::new(pipe);
        timer.watch_output(&pipe);
        self.outputs.push(Output { name, pipe, logged, step, transcript: None, printed: Arc::default() });
        self.ends.push(end);
    }
}

/// This process's variables that a command gets.
pub fn inherited(has_image: bool) -> impl Iterator<Item = (String, std::ffi::OsString)> {
    let (passed, added) = (std::env::var(PASS_ENV_VARIABLE).unwrap_or_default(), std::env::var(ADDED_ENV_VARIABLE));
    let is_of_image = move |name: &str| added.as_ref().is_ok_and(|added| added.split(',').all(|it| it != name));
    let known = [INHERITED, if has_image { &[] } else { INHERITED_OUTSIDE }].concat();
    std::env::vars_os().filter_map(move |(name, value)| {
        let name = name.into_string().ok()?;
        let passes = known.iter().any(|known| known.eq_ignore_ascii_case(&name))
            || is_of_image(&name)
            || passed.split(',').any(|listed| listed.trim() == name);
        passes.then_some((name, value))
    })
}

/// What lets a command's target refuse a repeat, or a run that is out of date. A worker serves many steps.
fn identifying(spec: &offshoot_graph::CommandSpec, step: usize) -> impl Iterator<Item = (Bytes, Bytes)> {
    let id = (!spec.worker).then(|| ("OFFSHOOT_STEP_ID", format!("{:032x}", spec.step_id.wrapping_add(step as u128))));
    let fence = spec.fence.map(|number| ("OFFSHOOT_FENCE", number.to_string()));
    id.into_iter().chain(fence).map(|(name, value)| (name.into(), value.into()))
}

fn describe(attempt: &Attempt, step: usize, argv: &[Bytes], folder: &Folder, site: &Site<'_>) -> Launch {
    let (container, added) = (site.container.as_ref(), std::env::var(ADDED_ENV_VARIABLE).ok());
    // The machine's numbers for them then mean nothing.
    let has_only_own_gpus = attempt.is_sandboxed() && container.is_some_and(|it| !it.gpus.device_nodes.is_empty());
    let inherited = inherited(site.has_own_image())
        .filter(|(name, _)| !(has_only_own_gpus && name == DEVICES_VARIABLE))
        .map(|(name, value)| (name.into(), Bytes::copy_from_slice(os_str_bytes(&value))));
    let locale = attempt.resources.locale.get_or_init(offshoot_os::own_locale).clone();
    let locale = locale
        .into_iter()
        .filter(|_| !site.has_own_image() && added.is_none())
        .map(|(name, value)| (name.into(), value.into()));
    let of_image = container.into_iter().flat_map(|container| container.variables());
    let of_image = of_image.map(|(name, value)| (name.to_owned().into(), value.to_owned().into()));
    let inherited = of_image.chain(inherited).chain(locale);
    let own = offshoot_os::HOME_VARIABLES.iter().map(|name| (name, folder.home()));
    let is_named = attempt.spec.emit_when == Some(EmitWhen::Named);
    let own = own
        .chain(is_named.then(|| (&emit::PIPE_VARIABLE, emit::pipe_path(folder))))
        .chain(offshoot_os::TEMPORARY_VARIABLES.iter().map(|name| (name, folder.temporary())))
        .map(|(&name, path)| (name.into(), Bytes::copy_from_slice(path_bytes(&site.as_seen(path)))));
    let call_pipe = (!attempt.spec.checkpoint_files.is_empty()).then(|| {
        let path = CallPipe::name(site.as_seen(checkpoint::pipe_path(folder)));
        (checkpoint::PIPE_VARIABLE.into(), Bytes::copy_from_slice(path_bytes(&path)))
    });
    let own = own.chain(call_pipe);
    let given = attempt.spec.env_of(step).into_iter().map(|(name, value)| (name.into(), attempt.given_for(value)));
    let env = Vec::from_iter(inherited.chain(own).chain(identifying(&attempt.spec, step)).chain(given));
    let opening = script::opening_variable(argv, &env).map(|name| (name.into(), Bytes::new()));
    // Systems differ on which folder a relative path to a program starts from.
    let program = match argv[0].contains(&b'/') {
        true => Bytes::copy_from_slice(path_bytes(&site.as_seen(folder.work()).join(path_from_bytes(&argv[0])))),
        false => argv[0].clone(),
    };
    let (arguments, env) = (argv[1..].to_vec(), opening.into_iter().chain(env).collect());
    let has_stdin = attempt.gives_stdin_to(step);
    let mounts = folder.mounts.get().filter(|_| !site.is_apart);
    let mount_namespace = mounts.and_then(|mounts| mounts.served.namespace()).map(String::from);
    let folder = path_bytes(&folder.work()).to_vec();
    let spec = &attempt.spec;
    let (kept, emitted) = match spec.read[CommandOutput::Files as usize] {
        true => ([spec.keep.clone(), spec.keep_optional.clone()], spec.emit.clone()),
        false => Default::default(),
    };
    let has_read_pipe = spec.pipes_read.contains(&true);
    let gives_files = has_read_pipe
        || kept.iter().chain([&emitted, &spec.reports, &spec.artifacts]).any(|it| !it.is_empty())
        || !spec.cache_folders.is_empty();
    let awaited = match step {
        SERVICE => Awaited::All,
        _ if gives_files || step < spec.later_steps.len() => Awaited::Session,
        _ => Awaited::NoOthers,
    };
    let prints_outputs = !matches!(step, SERVICE | PROBE) && !spec.worker;
    let read =
        [CommandOutput::Stdout, CommandOutput::Stderr].map(|output| prints_outputs && spec.read[output as usize]);
    let keeps_files = has_read_pipe || kept.iter().chain([&emitted, &spec.cache_folders]).any(|it| !it.is_empty());
    let awaits_daemons = prints_outputs && keeps_files && !spec.daemons;
    let container = container.map(|container| container.keeper);
    let account = attempt.account.id();
    Launch {
        account,
        program,
        arguments,
        env,
        folder,
        container,
        mount_namespace,
        has_mount_device: false,
        is_sandboxed: attempt.is_sandboxed(),
        has_stdin,
        grace: attempt.resources.grace,
        kept,
        emitted,
        awaited,
        awaits_daemons,
        read,
        is_brief: false,
        output_pipes: Vec::new(),
    }
}
