//! An engine that an orchestrator started.

use crate::driver::{Driver, Ending, Wiring};
use crate::network::Outgoing;
use crate::network::{Bootstrap, FLUSH_WAIT_MAX};
use crate::process::Process;
use crate::{commands, folders};
use offshoot_core::{Engine, Input, Setup};
use offshoot_folders::Host;
use offshoot_graph::Lack;
use offshoot_orchestrator::Ticket;
use offshoot_storage::Store;
use offshoot_treatment::Registry;
use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

/// Serves the ticket's run until it is released, and removes its scratch folder. Gives the reason if it stopped
/// because it was cut off. The process must then exit, which ends any treatment that is still blocked.
/// The registry's sources and sinks must be those of `store`.
pub fn run_child(ticket: &Ticket, store: Arc<Store>, registry: Registry) -> io::Result<Option<String>> {
    let bootstrap = postcard::from_bytes(&ticket.bootstrap)
        .map_err(|_| io::Error::other("the ticket's `bootstrap` isn't what a run gave its orchestrator"))?;
    offshoot_os::lead_own_session();
    let mut process = Process::start()?;
    offshoot_filetree::mark_own(&ticket.scratch)?;
    let _sole = occupy(&ticket.scratch)?;
    // Without it, only an engine that its supervisor started directly can be drained.
    let _signature = offshoot_os::sign(&ticket.scratch.join(Ticket::SIGNATURE_FILE));
    let orphaned = serve(&mut process, ticket, bootstrap, store, registry);
    _ = offshoot_filetree::remove_tree(&ticket.scratch);
    orphaned
}

/// An engine that is started twice on one machine must leave the first one's folder alone.
fn occupy(scratch: &Path) -> io::Result<File> {
    let file = File::create(scratch.join("occupied"))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => Err(io::Error::other("it is running already")),
        _ => Ok(file),
    }
}

fn serve(
    process: &mut Process,
    ticket: &Ticket,
    bootstrap: Bootstrap,
    store: Arc<Store>,
    registry: Registry,
) -> io::Result<Option<String>> {
    let Bootstrap { root, membership, commands, slots, locale, umask } = bootstrap;
    offshoot_os::set_umask(umask);
    let driver = Driver::new(&ticket.scratch, store.clone(), membership.memory_bytes);
    let sender = driver.clone();
    store.connect_to_root(move |message| sender.send_to_store(root, message));
    let runner = commands::runner(
        process.runtime(),
        &driver,
        commands.as_ref().unwrap_or(&ticket.scratch),
        membership.settings.grace,
    )?;
    runner.set_locale(locale);
    if std::env::var_os(Lack::MOVES_VARIABLE).is_some() {
        // To its run this is a crash like any other. The guard kills its commands, and the host removes its folder.
        runner.on_shortage(|lack, why| {
            _ = writeln!(io::stderr(), "an engine leaves this host, since a command's result was void: {why}");
            std::process::exit(lack.exit_code())
        });
    }
    let above = ticket.scratch.parent().filter(|above| above.parent().is_some()).map(Path::to_owned);
    let bases = slots.or(above).into_iter().chain([ticket.scratch.clone()]).collect();
    runner.keep_folders(Host { bases, memory_bytes: membership.memory_bytes }, folders::line(&driver, Some(root)));
    let (network, me) = membership.join(process.runtime(), &driver, ticket.engine, ticket.listen, Some(root))?;
    let (settings, scratch) = (membership.settings, ticket.scratch.clone());
    let setup = Setup {
        me,
        pid: std::process::id(),
        nonce: getrandom::u64()?,
        settings,
        registry,
        archive: crate::archive::in_folder(&scratch),
        scratch,
    };
    let core = Engine::child(setup, root, offshoot_os::now());
    let signalled = driver.clone();
    process.on_stop_signal(move |_| signalled.hand_in([Input::Leave]));

    let (ending, Wiring { network, runner, .. }) = driver.run(Wiring { core, network, runner, root: None });
    let Ending::Exit { orphaned, last_word } = ending else { unreachable!("only the root finishes a run") };
    let grace = orphaned.is_none();
    process.runtime().block_on(async { tokio::join!(runner.shutdown(grace), network.flush(FLUSH_WAIT_MAX)) });
    if let Some((to, message)) = last_word {
        Outgoing::new(to, &message, &mut Default::default()).send(&network);
        process.runtime().block_on(network.flush(FLUSH_WAIT_MAX));
    }
    Ok(orphaned)
}
