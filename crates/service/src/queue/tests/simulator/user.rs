//! Cancels and resumes the run with the steps of the service's handlers, and resumes it by hand.

use super::root;
use super::world::{Machine, RUN, World};
use crate::model::RunStatus;
use crate::queue::database::Db;
use crate::queue::rows::{self, Row};
use crate::queue::run_notes::Stage;
use offshoot_core::Status;
use offshoot_custody::{BY_HAND, StartMode};
use offshoot_run::term::Term;
use std::rc::Rc;

pub async fn keep_asking(world: Rc<World>) {
    let (cancels, mut may_resume_by_hand) = (!world.one_in(3), world.one_in(5));
    loop {
        world.tasks.sleep(world.up_to(6000)).await;
        let machine = world.any_machine();
        let row = world.ask_database(&machine, |db| rows::get(db, RUN)).await;
        if world.tasks.now() > world.calm_at {
            return;
        } else if may_resume_by_hand && world.record.borrow().incarnation > 0 && world.one_in(5) {
            may_resume_by_hand = false;
            world.promises.was_resumed_by_hand.set(true);
            let elsewhere = Rc::new(Machine { name: "a laptop".into(), ..Machine::default() });
            root::start(&world, &elsewhere, format!("{BY_HAND}-1"), StartMode::Resume, None);
        } else if cancels && world.one_in(4) {
            cancel(&world, &machine, row).await;
        } else if row.is_resumable() && !world.one_in(3) {
            resume(&world, &machine, row).await;
        }
    }
}

async fn forgotten_term(world: &Rc<World>, machine: &Rc<Machine>, row: &Row) -> Option<(String, Option<Status>)> {
    let Ok(later) = world.lineage(machine).later_term(&row.tenure()).await;
    later
}

async fn cancel(world: &Rc<World>, machine: &Rc<Machine>, row: Row) {
    world.tell("a cancel is sent");
    world.promises.was_cancelled.set(true);
    let (at_work, restores) = (root::at_work(world), world.restores.get());
    let note = async |row: &Row| _ = world.ask_store(machine, || world.cancel_note.replace(Some(Stage::of(row)))).await;
    if !row.run.status.is_over() {
        note(&row).await;
    }
    let later = forgotten_term(world, machine, &row).await;
    let is_resumed = row.is_resumable() && matches!(later, Some((_, None)));
    let may_have_begun = is_resumed || row.run.status == RunStatus::Queued && later.is_some();
    let cancel = |db: &dyn Db| {
        if is_resumed {
            rows::reopen(db, &row)?;
        }
        rows::cancel(db, "one that is gone at once", RUN, may_have_begun)
    };
    let (changed, _) = world.change_row(machine, cancel).await;
    if let Some((before, after)) = at_work.zip(root::at_work(world)) {
        let is_missed = Rc::ptr_eq(&before, &after) && !changed.run.cancelling && row.tenure().is_later(&after.term);
        assert!(!is_missed || restores != world.restores.get(), "a cancel missed the root of a forgotten resume");
    }
    if changed.run.cancelling || changed.run.status == RunStatus::Ended(Status::Cancelled) {
        if Stage::of(&changed) != Stage::of(&row) {
            note(&changed).await;
        }
        world.tell(format!("the cancel is confirmed, and the run is {}", changed.run.status.name()));
        world.promises.cancelled_at.set((!row.run.status.is_over()).then(|| world.tasks.now()));
    }
}

async fn resume(world: &Rc<World>, machine: &Rc<Machine>, row: Row) {
    world.tell("a resume is sent");
    world.promises.note_resume(world);
    let later = forgotten_term(world, machine, &row).await;
    if world.is_cancel_noted(machine, &row).await {
        world.ask_store(machine, || world.cancel_note.take()).await;
    }
    let resume = |db: &dyn Db| {
        if let Some((name, Some(status))) = later.filter(|(_, status)| *status != Some(Status::Succeeded)) {
            rows::learn_of_term(db, &row, &Term { state: row.run.state.clone(), name }, status != Status::Invalid)?;
        }
        if rows::get(db, RUN)?.run.status.is_over() {
            machine.disk.borrow_mut().folder.has_had_root = false;
        }
        world.tell("the resume reaches the database");
        world.promises.note_resume(world);
        Ok(rows::resume(db, RUN, &[], 1).is_ok())
    };
    world.ask_database(machine, resume).await;
}
