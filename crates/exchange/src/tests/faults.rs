//! Whatever goes wrong, a read fails and names the holder. It never comes up short.

use super::*;

#[track_caller]
fn assert_unreadable(outcome: Result<Vec<i64>, Failure>, from: &str, why: &str) {
    match outcome.map(|ids| ids.len()) {
        Err(Failure::Unreadable { exchange: EXCHANGE, holder, reason, .. }) => {
            assert_eq!(holder, from);
            assert!(reason.contains(why), "{reason}");
        }
        other => panic!("{other:?}"),
    }
}

/// Worker 1 holds an output of several pages.
fn cluster(limit: Bytes) -> Cluster {
    let mut cluster = Cluster::new(2, limit);
    cluster.write(1, &hashed_by(0), &shipments(0..30_000));
    cluster
}

/// The manifest cannot tell how many rows this has.
const MOST: Selection = Selection::Buckets(BucketRange { prefixes: PREFIXES_A_BUCKET..PREFIXES });

fn flip(bytes: &mut bytes::Bytes) {
    let mut changed = bytes.to_vec();
    changed[bytes.len() / 2] ^= 4;
    *bytes = changed.into();
}

#[test]
fn a_reply_that_is_changed_on_the_way_is_refused() {
    let cluster = cluster(IN_MEMORY);
    let faults: [(Tamper, &str); 9] = [
        (Box::new(|frames| frames.clear()), "stopped"),
        (Box::new(|frames| frames.truncate(3)), "stopped"),
        (Box::new(|frames| drop(frames.pop())), "stopped"),
        (Box::new(|frames| drop(frames.remove(2))), "checksum"),
        (Box::new(|frames| frames.insert(2, frames[1].clone())), "checksum"),
        (Box::new(|frames| frames.swap(1, 2)), "checksum"),
        (Box::new(|frames| flip(&mut frames[2].body)), "checksum"),
        (Box::new(|frames| flip(&mut frames[2].header)), "checksum"),
        (Box::new(|frames| flip(&mut frames[2].note)), "checksum"),
    ];
    assert!(cluster.read(0, MOST).is_ok());
    for (tamper, why) in faults {
        *cluster.network.tamper.lock() = tamper;
        assert_unreadable(cluster.read(0, MOST), "1", why);
    }
}

#[test]
fn a_whole_reply_about_other_rows_is_refused() {
    let mut cluster = cluster(IN_MEMORY);
    cluster.write(1, &hashed_by(0), &shipments(0..10));
    let store = cluster.store(1).clone();
    let other = Request::whole("1", QUERY, AttemptId(1), EXCHANGE, Rows(10));
    *cluster.network.tamper.lock() =
        Box::new(move |frames| *frames = store.reply(other.clone()).collect());
    assert_unreadable(cluster.read(0, ALL), "1", "10 rows arrived and not 30010");
}

#[test]
fn a_damaged_file_is_blamed_on_its_holder_even_by_the_holder() {
    let cluster = cluster(ON_DISK);
    let file = &cluster.files(1)[0];
    let whole = std::fs::read(file).unwrap();
    let assert_damaged =
        || (0..2).for_each(|on| assert_unreadable(cluster.read(on, MOST), "1", "damaged"));
    for at in [0, 7, 9, 13, 100, whole.len() / 2, whole.len() - 1] {
        let mut changed = whole.clone();
        changed[at] ^= 0x80;
        std::fs::write(file, changed).unwrap();
        assert_damaged();
    }
    std::fs::write(file, &whole[..whole.len() - 1]).unwrap();
    assert_damaged();
    std::fs::remove_file(file).unwrap();
    assert_damaged();
}

#[test]
fn an_output_that_differs_from_the_manifest_or_is_gone_is_refused() {
    let mut cluster = cluster(IN_MEMORY);
    cluster.manifest.outputs[0].rows = Rows(30_001);
    (0..2).for_each(|on| assert_unreadable(cluster.read(on, MOST), "1", "30000 rows of a0"));
    cluster.store(1).discard_query(QUERY);
    (0..2).for_each(|on| assert_unreadable(cluster.read(on, MOST), "1", "no output of a0"));
}

#[test]
fn an_unfinished_output_cannot_be_read() {
    let mut cluster = Cluster::new(1, IN_MEMORY);
    let rows = shipments(0..10);
    let mut writer =
        cluster.store(0).writer(QUERY, AttemptId(0), &hashed_by(0), &rows.schema(), 1).unwrap();
    writer.push(&rows).unwrap();
    cluster.manifest.outputs.push(OutputLocation {
        attempt: AttemptId(0),
        holder: 0,
        rows: Rows(10),
    });
    assert_unreadable(cluster.read(0, ALL), "0", "no output");
}

#[test]
fn a_failed_stream_never_ends_as_if_it_had_finished() {
    let cluster = cluster(IN_MEMORY);
    cluster.store(1).discard_query(QUERY);
    let stream = cluster.stream(1, ALL, shipments(0..0).schema());
    assert_eq!(
        futures::executor::block_on_stream(stream).take(3).filter(Result::is_err).count(),
        3
    );
}

#[test]
fn a_discard_does_not_cut_short_a_read_that_has_begun() {
    let cluster = cluster(ON_DISK);
    let stream = cluster.stream(1, ALL, shipments(0..0).schema());
    let batches = futures::executor::block_on_stream(stream);
    let batches = batches.inspect(|_| cluster.store(1).discard_query(QUERY));
    assert!(sorted(batches.flat_map(|batch| ids(&batch.unwrap())).collect()) == all(0..30_000));
}

#[test]
fn a_column_read_as_another_type_fails_the_query_and_not_the_holder() {
    let cluster = cluster(IN_MEMORY);
    let wrong = batch_of(vec![shipments(0..0).column(2).clone()]).schema();
    for on in 0..2 {
        assert!(matches!(cluster.read_as(on, ALL, wrong.clone()), Err(Failure::Query(_))));
    }
}

#[test]
fn a_disk_that_cannot_be_written_is_the_workers_own_trouble() {
    let cluster = Cluster::new(1, ON_DISK);
    std::fs::remove_dir(cluster.dir.path().join("0")).unwrap();
    let rows = shipments(0..10);
    let mut writer =
        cluster.store(0).writer(QUERY, AttemptId(0), &hashed_by(0), &rows.schema(), 1).unwrap();
    writer.push(&rows).unwrap();
    assert!(matches!(find(&writer.finish().unwrap_err()), Some(Failure::Worker(_))));
}
