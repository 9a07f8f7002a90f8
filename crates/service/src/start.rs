//! Puts `offshoot serve` and `offshoot view` together.

use crate::folder::RunFolder;
use crate::http::{App, Listener};
use crate::queue::{Address, Queue};
use crate::runs::Runs;
use crate::sign_in::Proxy;
use crate::teams::{self, Teams};
use crate::tokens::{Right, TOKEN_FILE, Tokens, new_token};
use crate::{Error, Result, ServeOptions};
use offshoot_run::GivenOptions;
use offshoot_treatment::Registry;
use std::fs::{File, TryLockError};
use std::io;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

const WORKERS: usize = 2;
/// Most wait for the store, as when a replica takes over all the runs of another.
const BLOCKING_THREADS_MAX: usize = 512;
/// That of a main thread, for which the compiler's limit on nesting was chosen. Only what is used takes memory.
const STACK_BYTES: usize = 8 << 20;
/// Of a thread for blocking jobs.
const IDLE_TIME_MAX: Duration = Duration::from_secs(10);
const NO_STANDBYS: &str = "replicas have replaced standbys. Stop each service, and start it with `--database \
    postgres://USER:PASSWORD@HOST/DATABASE` in place of --take-over-after. That moves its queue to the database";

/// Serves until SIGTERM or Ctrl-C, which stops no run. `ready` is given the service's URL.
pub fn serve(mut options: ServeOptions, registry: Registry, ready: impl FnOnce(&str)) -> Result {
    match &options.database {
        Some(url) => {
            let (address, listening) = (Address::parse(url)?, options.listen.ip());
            let listening = Some(listening).filter(|ip| !ip.is_loopback() && !ip.is_unspecified());
            options.root_address = options.root_address.or(listening).or_else(|| address.local_ip());
            if options.take_over_after.is_some() {
                log!(
                    "--take-over-after has no effect: a run is taken over once its root has been silent for its --lease"
                );
            }
        }
        None if options.take_over_after.is_some() => return Err(Error::Invalid(NO_STANDBYS.into())),
        None => {}
    }
    if options.roots_on_hosts && options.cache.iter().any(|cache| !crate::reports::is_url(&cache.to_string_lossy())) {
        let advice = "Give s3://BUCKET/PREFIX, or no --cache for one on each machine";
        return Err(Error::Invalid(format!("roots on hosts can't use a --cache that is a folder here. {advice}")));
    }
    GivenOptions::default().with("listen", options.root_address()).parse()?;
    let started = std::sync::OnceLock::<Arc<Queue>>::new();
    let close = async { if let Some(queue) = started.get() { queue.close().await } else { Ok(()) } };
    until_stopped(close, async {
        let listener = Listener::bind(options.listen, options.tls_cert.as_deref().zip(options.tls_key.as_deref()))?;
        options.own_url = listener.url();
        let _lock;
        (options.data, _lock) = lock_data(&options.data, "service")?;
        crate::isolation::check_grants(&options)?;
        // Nothing has started if a given file is wrong. The default one may come from the database.
        let mut tokens = given_tokens(&options)?;
        let proxy = Proxy::of(&options)?;
        teams::check_at_start(&tokens, &options)?;
        let executable = executable()?;
        let registry = Arc::new(registry);
        let queue = Queue::start(options, registry.clone(), executable.clone()).await?;
        started.get_or_init(|| queue.clone());
        if queue.options.token_file.is_none() {
            let own = queue.options.data.join(TOKEN_FILE);
            queue.provide_default_tokens().await?;
            tokens.grant_file(Right::Write, &own)?;
            teams::check_at_start(&tokens, &queue.options)?;
            log!("the token is in {}", own.display());
        }
        let tokens = Arc::new(tokens);
        let teams = Teams::of(tokens.clone(), &queue).await?;
        queue.teams.get_or_init(|| teams);
        queue.start_pipelines().await;
        ready(&listener.url());
        listener.serve(App::new(Runs::Queue(queue), tokens, registry, executable).behind(proxy)).await
    })
}

/// Shows one run until SIGTERM or Ctrl-C. `ready` is given the page's URL, which holds a token made for this view.
pub fn view(state: &Path, port: u16, registry: Registry, ready: impl FnOnce(&str)) -> Result {
    until_stopped(async { Ok(()) }, async {
        let listener = Listener::bind((Ipv4Addr::LOCALHOST, port).into(), None)?;
        let (mut tokens, token) = (Tokens::default(), new_token()?);
        tokens.grant(Right::Read, &token);
        let folder = RunFolder::of_state(state).map_err(Error::cannot("find the working directory"))?;
        let app = App::new(Runs::One { state: state.into(), folder }, tokens.into(), registry.into(), executable()?);
        ready(&format!("{}/#token={token}", listener.url()));
        listener.serve(app).await
    })
}

fn until_stopped(at_last: impl Future<Output = Result>, work: impl Future<Output = Result>) -> Result {
    offshoot_os::tune_allocator();
    offshoot_os::raise_open_file_limit().map_err(Error::cannot("raise the limit on open files"))?;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(WORKERS).max_blocking_threads(BLOCKING_THREADS_MAX).thread_stack_size(STACK_BYTES);
    let runtime = offshoot_os::start_runtime(&mut builder, "runtime", Some(IDLE_TIME_MAX))
        .map_err(Error::cannot("start threads"))?;
    let mut work = std::pin::pin!(work);
    let result = runtime.block_on(async {
        let mut signals = offshoot_os::StopSignals::listen().map_err(Error::cannot("listen for signals"))?;
        tokio::select! {
            result = &mut work => result,
            _ = signals.next() => Ok(()),
        }
    });
    let result = result.and(runtime.block_on(at_last));
    // Winding down would look to the supervisors like failures of their runs. The process's exit ends them cleanly.
    std::mem::forget(runtime);
    result
}

/// Makes the folder durably, and gives its absolute path.
pub(crate) fn lock_data(data: &Path, user: &str) -> Result<(PathBuf, File)> {
    let open = || -> io::Result<_> {
        let data = std::path::absolute(data)?;
        let new_folders = data.ancestors().take_while(|folder| !folder.exists()).count();
        offshoot_os::create_private_dir(&data.join("runs"))?;
        offshoot_filetree::mark_service_data(&data)?;
        data.ancestors().take(new_folders + 1).try_for_each(offshoot_os::sync_dir)?;
        Ok((data.canonicalize()?, File::create(data.join("lock"))?))
    };
    let (data, lock) = open().map_err(Error::cannot(format!("use `{}`", data.display())))?;
    match offshoot_os::lock_after_predecessor(&lock) {
        _ if data.to_str().is_none() => Err(Error::Invalid(format!("the path `{}` isn't UTF-8", data.display()))),
        Ok(()) => Ok((data, lock)),
        Err(TryLockError::WouldBlock) => Err(Error::Invalid(format!("another {user} is using `{}`", data.display()))),
        Err(error) => Err(Error::cannot("lock the data folder")(error)),
    }
}

fn given_tokens(options: &ServeOptions) -> Result<Tokens> {
    let mut tokens = Tokens::default();
    let ServeOptions { token_file, read_token_file, metrics_token_file, .. } = options;
    for (right, file) in
        [(Right::Write, token_file), (Right::Read, read_token_file), (Right::Metrics, metrics_token_file)]
    {
        file.iter().try_for_each(|file| tokens.grant_file(right, file))?;
    }
    for (right, file) in [(Right::Write, &options.sign_in.user_file), (Right::Read, &options.sign_in.read_user_file)] {
        file.iter().try_for_each(|file| tokens.grant_users(right, file))?;
    }
    Ok(tokens)
}

/// Asked once, since the answer is of no use after the file is replaced.
pub(crate) fn executable() -> Result<PathBuf> {
    offshoot_os::own_program().map_err(Error::cannot("find this program's file"))
}
