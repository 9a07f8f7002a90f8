//! The streams in which a service's run reports.

use crate::seaweed::{client, keys, with_bucket};
use object_store::ObjectStoreExt;
use offshoot_s3::{Object, Result, wait};
use offshoot_storage::series::{Assurance, Author, Segment, Series};
use std::ops::Range;

fn line(number: u64) -> String {
    format!("{number:09}\n")
}

fn author_of(number: u64) -> Author {
    Author { incarnation: 1, id: number / 500 }
}

fn add(series: &Series, lines: Range<u64>) {
    let mut assurance = Assurance::default();
    for number in lines {
        let segment = Segment { author: author_of(number), data: line(number).into() };
        wait(series.put(10 * number, segment, &mut assurance)).unwrap();
    }
}

fn read(series: &Series, skipped: u64) -> Result<String> {
    let (mut reader, mut text) = (series.clone().reader(wait(series.index())?, skipped), String::new());
    loop {
        match wait(reader.read())? {
            bytes if bytes.is_empty() => return Ok(text),
            bytes => text += str::from_utf8(&bytes).unwrap(),
        }
    }
}

fn remove(number: u64) {
    crate::seaweed::block_on(client().delete(&format!("series/{:020}", 10 * number).into())).unwrap();
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_long_series_is_read_from_its_packs_and_a_gap_still_shows() {
    with_bucket(|| {
        let series = Series::at("s3://test/series").unwrap();
        for first in (0..1400).step_by(35) {
            add(&series, first..first + 35);
            wait(series.pack()).unwrap();
        }
        add(&series, 1400..1405);
        assert!(keys("series").iter().any(|key| key.contains(".2.")));

        let folder = Object::parse("s3://test/series").unwrap();
        wait(async {
            folder.remove_all(series.pack().await?).await;
            Result::<_>::Ok(())
        })
        .unwrap();
        assert!(keys("series").len() < 300, "{:?}", keys("series"));
        // A writer that is far behind finds its name free, and is still told what is there.
        let late = Segment { author: author_of(9999), data: vec![b'x'; 20_000].into() };
        let there = wait(series.put(4980, late, &mut Assurance::default())).unwrap();
        assert!(
            there.author == author_of(498) && there.data.starts_with(line(498).as_bytes()) && there.data.len() <= 20
        );
        let whole: String = (0..1405).map(line).collect();
        for skipped in [0, 3, 350, 13_999, 14_021, 14_050] {
            assert_eq!(read(&series, skipped).unwrap(), whole[skipped as usize..]);
        }
        remove(1403);
        assert!(read(&series, 0).unwrap_err().to_string().contains("lacks its bytes at offset 14030"));
        wait(series.start_afresh(20_000)).unwrap();
        add(&series, 2000..2001);
        assert_eq!(read(&series, 0).unwrap(), line(2000));
    });
}
