//! What `publish` and `retain` promise, on a disk and in a bucket alike.

use super::*;
use offshoot_graph::file::Listing;

/// A folder of outputs.
pub trait Place: Sync {
    fn url(&self) -> String;
    fn get(&self, name: &str) -> Option<String>;
    /// As another program would, with a new file.
    fn put(&self, name: &str, content: &str);
    /// Sorted, and without hidden ones.
    fn names(&self) -> Vec<String>;
}

pub fn version(text: &str) -> Vec<Piece> {
    vec![Piece::Data(item::to_bytes(&Value::string(text)))]
}

/// A segment, and a `list` of the last two, as `playlist` gives them.
pub fn listed_segment(number: u32) -> Vec<Piece> {
    let listed = |path: String, body: String, is_version, reach| {
        let mut header = FileHeader::plain(path);
        header.notes.listing = Some(Listing { is_version, reach });
        [header.to_piece(), Piece::Data(body.into()), Piece::FileEnd]
    };
    let list = format!("{:06} {number:06}", number.saturating_sub(1));
    [listed(format!("{number:06}"), number.to_string(), false, 3), listed("list".into(), list, true, 2)].concat()
}

pub fn retaining(root: &Engine, place: &dyn Place, retain: &str, state: Option<&[u8]>) -> Running {
    root.start("write_files", 1, &[&place.url(), retain], state).unwrap()
}

pub fn publishing(root: &Engine, place: &dyn Place, state: Option<&[u8]>) -> Running {
    root.start("publish", 2, &[&format!("{}/now", place.url())], state).unwrap()
}

pub fn show(root: &Engine, sink: &mut Running, pieces: &[Piece]) -> Result<(), Fault> {
    sink.feed(pieces).and_then(|()| root.commit(&sink.state()))
}

pub fn only_its_own_older_files_are_removed(base: &Path, place: &dyn Place) {
    let root = Engine::create(base);
    place.put("other", "from before");
    root.save("write", 9, &format!("{}/sibling", place.url()), &data(b"of this run")).unwrap();
    let mut sink = retaining(&root, place, "2", None);
    let mut add = |name: &str| show(&root, &mut sink, &file(name, name.as_bytes()));
    add("a").and_then(|()| add("b")).unwrap();
    place.put("b", "b");
    ["c", "d", "e", "a"].into_iter().try_for_each(&mut add).unwrap();
    assert_eq!(place.names(), ["a", "b", "e", "other", "sibling"]);
    assert_fails(root.save("write", 10, &format!("{}/a", place.url()), &data(b"a")), "twice");
    assert_fails(show(&root, &mut sink, &file("e", b"other")), "twice");
}

pub fn a_retained_file_may_come_again_with_its_bytes(base: &Path, place: &dyn Place) {
    let root = Engine::create(base);
    let mut sink = retaining(&root, place, "3", None);
    let mut add = |names: &str| {
        show(&root, &mut sink, &Vec::from_iter(names.split(' ').flat_map(|name| file(name, b"same")))).unwrap();
        place.names()
    };
    assert_eq!(add("init a"), ["a", "init"]);
    assert_eq!(add("init b"), ["a", "b", "init"]);
    assert_eq!(add("c c"), ["b", "c"]);
}

pub fn a_saved_file_may_come_again_with_its_bytes(base: &Path, place: &dyn Place) {
    let save = |root: &Engine, state: Option<&[u8]>, files: &[(&str, &str)]| {
        let mut sink = root.start("write_files", 1, &[&place.url()], state)?;
        sink.feed(&Vec::from_iter(files.iter().flat_map(|(name, body)| file(name, body.as_bytes()))))?;
        if sink.0.save().is_none() {
            sink.step(Input::Room, 64)?;
        }
        root.commit(&sink.state()).map(|()| sink.state())
    };
    let root = Engine::create(base);
    let state = save(&root, None, &[("init", "same"), ("a", "a"), ("init", "same")]).unwrap();
    let state = save(&root, Some(&state), &[("b", "b"), ("init", "same")]).unwrap();
    drop(root);
    let root = Engine::resume(base).0;
    let start = fs::read(base.join("state/journal")).unwrap().len();
    let state = save(&root, Some(&state), &[("init", "same"), ("c", "c")]).unwrap();
    drop(root);
    cut_journal_after_record(&base.join("state"), start);
    let root = Engine::resume(base).0;
    assert_eq!(place.names(), ["a", "b", "c", "init"]);
    assert_fails(save(&root, Some(&state), &[("init", "else")]), "twice");
    assert_eq!(place.get("init").unwrap(), "same");
}

pub fn an_old_state_never_takes_a_version_back(base: &Path, place: &dyn Place) {
    let root = Engine::create(base);
    let mut sink = publishing(&root, place, None);
    show(&root, &mut sink, &version("0")).unwrap();
    let early = sink.state();
    copy_folder(&base.join("state"), &base.join("backup"));
    ["1", "2", ""].into_iter().for_each(|text| show(&root, &mut sink, &version(text)).unwrap());
    sink.feed(&version("never acknowledged")).unwrap();
    drop((sink, root));
    for (third, is_the_same) in [("other", false), ("", true)] {
        copy_folder(&base.join("backup"), &base.join("state"));
        let root = Engine::resume(base).0;
        let mut sink = publishing(&root, place, Some(&early));
        for text in ["1", "2", third] {
            let outcome = show(&root, &mut sink, &version(text));
            assert_eq!(matches!(outcome, Err(Fault::Diverged(_))), text == "other", "{outcome:?}");
            assert_eq!(place.get("now").unwrap(), "");
        }
        if is_the_same {
            show(&root, &mut sink, &version("4")).unwrap();
            assert_eq!(place.get("now").unwrap(), "4");
        }
    }
}

pub fn a_run_stops_once_another_has_taken_its_file(base: &Path, place: &dyn Place) {
    let [old, new] = ["old", "new"].map(|state| Engine::create_at(&base.join(state), base));
    let [mut first, mut second] = [&old, &new].map(|root| publishing(root, place, None));
    show(&old, &mut first, &version("old")).and_then(|()| show(&new, &mut second, &version("new"))).unwrap();
    assert_fails(show(&old, &mut first, &version("old again")), "another run has replaced");
    assert_eq!(place.get("now").unwrap(), "new");
}

/// Sinks go back to any saved state, and roots die with a commit journalled, while a reader follows the list.
pub fn a_list_never_names_a_missing_file(base: &Path, place: &dyn Place) {
    let write = || {
        let (mut random, mut root) = (fastrand::Rng::with_seed(1), Engine::create(base));
        let (mut state, mut next) = (retaining(&root, place, "1", None).state(), 0);
        for _ in 0..12 {
            let mut sink = retaining(&root, place, "1", Some(&state));
            let count = [1, 1, 2, 150][random.usize(..4)];
            sink.feed(&Vec::from_iter((next..next + count).flat_map(listed_segment))).unwrap();
            (state, next) = (sink.state(), next + count);
            sink.feed(&file("taken back", b"x")[..random.usize(..4)]).unwrap();
            let start = fs::read(base.join("state/journal")).unwrap().len();
            root.commit(&state).unwrap();
            if next > count && random.bool() {
                drop((sink, root));
                cut_journal_after_record(&base.join("state"), start);
                root = Engine::resume(base).0;
            }
        }
        root.commit(&retaining(&root, place, "1", Some(&state)).end().unwrap()).unwrap();
        root.store.finish(true).unwrap();
        assert_eq!(place.names(), [format!("{:06}", next - 2), format!("{:06}", next - 1), "list".into()]);
    };
    std::thread::scope(|scope| {
        let (writer, mut last) = (scope.spawn(write), None);
        while !writer.is_finished() {
            let list = place.get("list");
            let is_whole = list.iter().flat_map(|list| list.split(' ')).all(|name| place.get(name).is_some());
            assert!(list >= last && (is_whole || place.get("list") != list), "{list:?} after {last:?}");
            last = list;
            std::thread::sleep(std::time::Duration::from_micros(200));
        }
    });
}

pub fn the_record_holds_nothing_for_each_file(base: &Path, place: &dyn Place) {
    let root = Engine::create(base);
    let mut sink = retaining(&root, place, "3", None);
    let sizes = [0..10, 10..30].map(|numbers| {
        numbers.for_each(|number| show(&root, &mut sink, &listed_segment(number)).unwrap());
        root.store.compact([b"snapshot"]).unwrap();
        fs::metadata(base.join("state/ledger")).unwrap().len()
    });
    assert_eq!(sizes[0], sizes[1]);
}

pub fn a_run_whose_retained_file_is_replaced_neither_goes_on_nor_resumes(base: &Path, place: &dyn Place) {
    for (name, is_resumed) in [("a", false), ("b", true)] {
        let [old, new] = ["old", "new"].map(|state| Engine::create_at(&base.join(name).join(state), base));
        let [mut first, mut second] = [&old, &new].map(|root| retaining(root, place, "1", None));
        show(&old, &mut first, &file(name, b"old"))
            .and_then(|()| show(&new, &mut second, &file(name, b"new")))
            .unwrap();
        if is_resumed {
            drop((first, old));
            assert_fails(Engine::resume_at(&base.join(name).join("old")), "another run has replaced");
        } else {
            assert_fails(show(&old, &mut first, &file("next", b"old")), "another run has replaced");
        }
        assert_eq!(place.get(name).unwrap(), "new");
    }
}

pub fn a_file_that_one_commit_shows_and_removes_still_replaces_an_old_one(base: &Path, place: &dyn Place) {
    place.put("a", "from before");
    let root = Engine::create(base);
    show(&root, &mut retaining(&root, place, "1", None), &[file("a", b"a"), file("b", b"b")].concat()).unwrap();
    assert_eq!(place.names(), ["b"]);
}

pub fn an_old_state_may_not_end_below_the_version_that_is_shown(base: &Path, place: &dyn Place) {
    let root = Engine::create(base);
    let mut sink = publishing(&root, place, None);
    show(&root, &mut sink, &version("0")).unwrap();
    let early = sink.state();
    copy_folder(&base.join("state"), &base.join("backup"));
    ["1", "2"].into_iter().for_each(|text| show(&root, &mut sink, &version(text)).unwrap());
    drop((sink, root));
    copy_folder(&base.join("backup"), &base.join("state"));
    let root = Engine::resume(base).0;
    let mut sink = publishing(&root, place, Some(&early));
    show(&root, &mut sink, &version("last")).unwrap();
    assert!(matches!(root.commit(&sink.end().unwrap()), Err(Fault::Diverged(_))));
}

pub fn what_an_earlier_root_has_read_is_not_replaced(base: &Path, place: &dyn Place) {
    place.put("now", "precious");
    let root = Engine::create(base);
    root.read("read", &[&format!("{}/now", place.url())]).and_then(|_| root.store.sync()).unwrap();
    drop(root);
    let root = Engine::resume(base).0;
    let published = root.start("publish", 2, &[&format!("{}/now", place.url())], None);
    assert_fails(published.and_then(|mut sink| show(&root, &mut sink, &version("new"))), "both reads and writes");
    drop(root);
    let root = Engine::resume(base).0;
    assert_fails(show(&root, &mut retaining(&root, place, "1", None), &file("now", b"new")), "both reads and writes");
    assert_eq!(place.get("now").unwrap(), "precious");
}

pub fn a_later_glob_clashes_with_an_old_file_that_has_gone(base: &Path, place: &dyn Place) {
    place.put("a", "from before");
    let root = Engine::create(base);
    show(&root, &mut retaining(&root, place, "1", None), &[file("a", b"a"), file("b", b"b")].concat()).unwrap();
    root.store.check_outputs().unwrap();
    root.read("read_files", &[&format!("{}/a*", place.url())]).unwrap_err();
    assert_fails(root.store.finish(true), "both reads and writes");
}

pub const PROMISES: &[fn(&Path, &dyn Place)] = &[
    a_later_glob_clashes_with_an_old_file_that_has_gone,
    a_run_whose_retained_file_is_replaced_neither_goes_on_nor_resumes,
    a_file_that_one_commit_shows_and_removes_still_replaces_an_old_one,
    an_old_state_may_not_end_below_the_version_that_is_shown,
    what_an_earlier_root_has_read_is_not_replaced,
    only_its_own_older_files_are_removed,
    a_retained_file_may_come_again_with_its_bytes,
    a_saved_file_may_come_again_with_its_bytes,
    an_old_state_never_takes_a_version_back,
    a_run_stops_once_another_has_taken_its_file,
    a_list_never_names_a_missing_file,
    the_record_holds_nothing_for_each_file,
];
