//! Users submit, answer, cancel and resume, with the steps of the service's handlers. An operator restores and moves it.

use super::root::{self, ANSWER, JOURNAL, REJECTION};
use super::{Disk, FAULTS_TIME, Site, TABLES, World, service};
use crate::model::RunStatus;
use crate::queue::database::Record;
use crate::queue::rows::{self, NewRun, Row};
use crate::queue::{groups, moving, opening, waiting};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::rc::Rc;

pub async fn keep_asking(world: Rc<World>) {
    for number in 0.. {
        world.sleep_up_to(1500).await;
        let site = world.site();
        let mut rows = rows::all(site.db(), "SELECT * FROM runs ORDER BY number", &[]).unwrap();
        if world.tasks.now() > FAULTS_TIME {
            return;
        } else if site.seal.borrow().is_none() {
            continue;
        }
        let is_asked_again =
            |row: &Row| row.run.status == RunStatus::Waiting && world.rejected.borrow().contains(&row.run.id);
        assert!(!rows.iter().any(is_asked_again), "a rejection was forgotten");
        rows.retain(|row| row.run.status != RunStatus::Ended(offshoot_core::Status::Succeeded));
        let row = world.random.borrow_mut().choice(rows.iter().rev().take(4)).cloned();
        match row {
            Some(row) if !world.one_in(7) => attend_to(&world, &site, &row),
            _ => submit(&world, &site, number),
        }
    }
}

fn submit(world: &World, site: &Site, number: u32) {
    let (is_in_group, asks, supersedes) = (world.one_in(2), world.one_in(4), world.one_in(2));
    let kind = if !is_in_group {
        ""
    } else if world.one_in(2) {
        "group"
    } else {
        "groupplain"
    };
    let id = format!("{number:03}{kind}{}", if asks { "asks" } else { "" });
    world.tell(format!("{id} is submitted{}", if is_in_group && supersedes { ", and supersedes" } else { "" }));
    let noted_number = site.note().members().unwrap().pop().map_or(0, |latest| latest.number);
    let (group, new) = (is_in_group.then(|| "site".into()), super::super::super::new_run(&id, "team"));
    let (row, _) = rows::insert(site.db(), NewRun { state_url: None, group, noted_number, ..new }, 100).unwrap();
    if let Some(place) = service::place(site, &row).filter(|_| supersedes) {
        groups::cancel_older(site.db(), "", &row).unwrap();
        place.note.add(&place.member).unwrap();
    }
}

/// The user has looked at what is deployed.
pub fn again(world: &World, id: &str) -> Vec<String> {
    let has_later = world.deployed.borrow().iter().any(|(other, is_in_group)| *is_in_group && **other > *id);
    Vec::from_iter((!has_later).then(|| "group:site".into()))
}

fn attend_to(world: &Rc<World>, site: &Rc<Site>, row: &Row) {
    let (db, id) = (site.db(), &row.run.id);
    if row.run.status == RunStatus::Waiting && site.state(id).exists() && world.one_in(2) {
        let answer = site.state(id).join(ANSWER);
        if !answer.exists() {
            let is_rejected = world.one_in(2);
            world.tell(format!("{id} is {}", if is_rejected { "rejected" } else { "approved" }));
            fs::write(answer, if is_rejected { REJECTION } else { "yes" }).unwrap();
            world.rejected.borrow_mut().extend(is_rejected.then(|| id.clone()));
        }
        waiting::wake(db, id).unwrap();
        site.outdate_backups();
    } else if row.is_resumable() && world.one_in(3) {
        // A moved run's state stays where it was.
        world
            .sites
            .iter()
            .filter(|it| it.state(id).join(JOURNAL).exists())
            .for_each(|it| _ = root::start(world, it, id, None));
    } else if row.is_resumable() && rows::resume(db, id, &again(world, id), 100).is_ok() {
        world.tell(format!("{id} is resumed"));
        world.rejected.borrow_mut().remove(id);
        site.disk(id, |disk| disk.folder.has_had_root = false);
    } else if !row.run.status.is_over() && world.one_in(8) {
        world.tell(format!("{id} is cancelled"));
        rows::cancel(db, "", id, site.disk(id, |disk| disk.folder.has_had_root)).unwrap();
        site.outdate_backups();
    }
}

struct Backup {
    tables: [Vec<Record>; 4],
    files: BTreeMap<PathBuf, Vec<u8>>,
    disks: BTreeMap<String, Disk>,
}

pub async fn keep_operating(world: Rc<World>) {
    let (own, mut backups, mut may_move) = (world.sites[0].clone(), Vec::new(), world.one_in(2));
    while world.tasks.now() < FAULTS_TIME {
        world.sleep_up_to(if world.has_moved.get() { 30_000 } else { 5000 }).await;
        if !world.has_moved.get() && (backups.is_empty() || world.one_in(3)) {
            world.tell(format!("backup {} is made", backups.len()));
            let tables = TABLES.map(|table| own.db().query(&format!("SELECT * FROM {table}"), &[]).unwrap());
            backups.push(Backup { tables, files: files_in(&own.data), disks: own.disks.borrow().clone() });
            continue;
        }
        service::stop(&world.site());
        if world.has_moved.get() || world.one_in(4) {
            world.tell("all roots are killed");
            world.roots.borrow().iter().for_each(|root| root.kill());
        }
        if world.has_moved.replace(false) {
            world.tell("the move is undone");
            restore_database(&own, backups.last().unwrap());
        } else if may_move && move_to_replicas(&world) {
            may_move = false;
        } else if world.one_in(2) {
            let number = world.random.borrow_mut().usize(backups.len().saturating_sub(2)..backups.len());
            world.tell(format!("the database of backup {number} is restored"));
            restore_database(&own, &backups[number]);
            if world.one_in(2) {
                restore_folder(&world, &backups[number], world.one_in(2));
            }
        }
        world.sleep_up_to(1000).await;
        service::start(&world);
    }
}

fn move_to_replicas(world: &World) -> bool {
    let ([own, replicas], has_root) = (&world.sites, world.roots.borrow().iter().any(|it| !it.process.is_dead.get()));
    // A root by hand isn't the service's to stop.
    if has_root || moving::check_all_ended(own.db(), 0).is_err() {
        return false;
    }
    world.tell("the service has moved");
    moving::read(own.db(), 0).unwrap().into_iter().for_each(|run| moving::insert_run(replicas.db(), run).unwrap());
    replicas.db().execute("UPDATE runs SET home = ?1", &[moving::MOVED.into()]).unwrap();
    moving::latest_of_groups(own.db()).unwrap().iter().for_each(|row| moving::close_group(&own.note(), row).unwrap());
    opening::set(own.db(), moving::MOVED, "").unwrap();
    world.has_moved.set(true);
    true
}

fn restore_database(site: &Site, backup: &Backup) {
    site.empty_tables();
    for (table, records) in TABLES.iter().zip(&backup.tables) {
        records.iter().for_each(|record| moving::insert(site.db(), table, record).unwrap());
    }
}

/// `in_place` is as by `rsync -a`, which replaces the files that differ, and removes none.
fn restore_folder(world: &World, backup: &Backup, in_place: bool) {
    world.tell(if in_place { "its files are put over the folder" } else { "its folder takes the place of the other" });
    let (site, roots) = (&world.sites[0], world.roots.borrow());
    let lose = |path: &Path| {
        let losers = roots.iter().filter(|it| it.store.borrow().is_some() && it.state.join(JOURNAL).starts_with(path));
        losers.for_each(|root| root.has_lost_journal.set(true));
    };
    if !in_place {
        lose(&site.data);
        roots.iter().for_each(|root| root.has_lost_lock.update(|had| had || root.has_lost_journal.get()));
        fs::remove_dir_all(&site.data).unwrap();
        site.disks.replace(backup.disks.clone());
        site.disks.borrow_mut().values_mut().for_each(|disk| disk.root = None);
    }
    for (path, content) in backup.files.iter().filter(|(path, content)| fs::read(path).ok().as_ref() != Some(content)) {
        lose(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(site.data.join("new"), content).and_then(|()| fs::rename(site.data.join("new"), path)).unwrap();
    }
}

fn files_in(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match path.read_dir() {
        Ok(entries) => entries.flat_map(|entry| files_in(&entry.unwrap().path())).collect(),
        Err(_) => [(path.into(), fs::read(path).unwrap())].into(),
    }
}
