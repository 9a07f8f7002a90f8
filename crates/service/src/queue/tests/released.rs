//! The databases of earlier releases.

use super::{Database, Db, Key, claim_all, rows};
use crate::queue::secrets::Keys;
use rusqlite::Connection;
use tempfile::TempDir;

const SCHEMAS: [&str; 3] = [
    include_str!("../database/schema/1.sql"),
    include_str!("../database/schema/2.sql"),
    include_str!("../database/schema/3.sql"),
];

fn open(version: usize, content: &str) -> (TempDir, crate::Result<Database>) {
    let folder = tempfile::tempdir().unwrap();
    let (path, schema) = (folder.path().join("queue.db"), String::from_iter(SCHEMAS.into_iter().take(version)));
    Connection::open(&path)
        .unwrap()
        .execute_batch(&format!("{schema} PRAGMA user_version = {version}; {content}"))
        .unwrap();
    (folder, Database::sqlite(&path))
}

#[tokio::test]
async fn the_runs_of_version_1_keep_their_order_keys_and_submissions() {
    const SUBMISSION: &str = r#"{"program":"p.flow","files":{"p.flow":"é"},"parameters":{"a":"b"},"options":{},"directory":null,"name":null}"#;
    let content = format!(
        "INSERT INTO runs (id, idempotency_key, digest, name, status, submitted_at, queued_at) VALUES
            ('z', NULL, '', 'ended', 'failed', 1, 1), ('y', 'key', '{}', 'first', 'queued', 2, 2),
            ('x', NULL, '', 'second', 'queued', 3, 3);
        INSERT INTO submissions VALUES ('y', '{SUBMISSION}')",
        blake3::hash(SUBMISSION.as_bytes())
    );
    let check = |db: &dyn Db| {
        assert_eq!(rows::submission(db, "y")?.unwrap().parameters["a"], "b");
        assert_eq!(rows::with_key(db, Some(&Key::of_team("any", "key")))?.unwrap().run.name, "first");
        rows::resume(db, "z", &[], 10)?;
        Ok(Vec::from_iter(claim_all(db, "")?.into_iter().map(|row| row.run.name)))
    };
    let (_folder, database) = open(1, &content);
    assert_eq!(database.unwrap().write(check).await.unwrap(), ["ended", "first", "second"]);
}

#[tokio::test]
async fn the_runs_of_version_3_keep_their_terms_and_have_their_secrets_encrypted() {
    let content = r#"
        INSERT INTO runs (id, idempotency_key, digest, name, state_url, status, turns, submitted_at, queued_at) VALUES
            ('own', NULL, '', '', 's3://b/own', 'running', 2, 1, 1),
            ('heir', 's3://b/old/turns/f00d', '', '', 's3://b/old', 'running', 1, 1, 1);
        INSERT INTO belongings VALUES ('own', '{"env:KEY":"in-the-clear"}', '[]'), ('heir', '{}', '["part"]')"#;
    let check = |db: &dyn Db| {
        assert_eq!(Vec::from_iter(rows::in_care_of(db, "")?.into_iter().map(|row| row.term)), ["own-2", "f00d"]);
        let keys = Keys::of(&["key".into()]);
        assert!(keys.encrypt_plain(db)? && !keys.encrypt_plain(db)?);
        assert_eq!(keys.decrypt_secrets("own", &rows::secrets(db, "own")?)?["env:KEY"], "in-the-clear");
        keys.decrypt_secrets("heir", &rows::secrets(db, "heir")?)
    };
    let (folder, database) = open(3, content);
    let database = database.unwrap();
    assert!(database.write(check).await.unwrap().is_empty());
    database.purge().await;
    database.read(|_| Ok(())).await.unwrap();
    for file in folder.path().read_dir().unwrap() {
        assert!(!String::from_utf8_lossy(&std::fs::read(file.unwrap().path()).unwrap()).contains("in-the-clear"));
    }
}

#[test]
fn a_newer_schema_is_refused() {
    assert!(open(99, "").1.err().unwrap().to_string().contains("version 99"));
}
