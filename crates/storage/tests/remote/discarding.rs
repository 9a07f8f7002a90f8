//! Giving up a run that has staged objects.

use crate::harness::*;
use crate::seaweed::{get, with_bucket};
use offshoot_s3::{Object, wait};
use std::cell::Cell;
use tempfile::tempdir;

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_run_that_is_given_up_loses_its_uploads_and_no_other_runs() {
    with_bucket(|| {
        let [old, new] = [(); 2].map(|()| tempdir().unwrap());
        Engine::create(old.path()).stage("write", 1, "s3://test/nightly/it", &data(b"old")).unwrap();
        let live = Engine::create(new.path());
        let state = live.stage("write", 1, "s3://test/nightly/it", &data(b"new")).unwrap();
        offshoot_storage::discard_staging(&old.path().join("state")).unwrap();
        live.commit(&state).unwrap();
        let left = Cell::new(0);
        wait(Object::parse("s3://test/nightly").unwrap().abort_uploads(|_| left.replace(left.get() + 1) < 0)).unwrap();
        assert_eq!((get("nightly/it").unwrap(), left.get()), (b"new".into(), 0));
    });
}
