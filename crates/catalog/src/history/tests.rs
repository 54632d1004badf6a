use pivotwell_protocol::{Bytes, PivotKind, Strategy};

use super::*;

fn pivot(version: u32) -> Adaptation {
    Adaptation {
        version: PlanVersion(version),
        kind: PivotKind::BroadcastToShuffle,
        join: Some(JoinId(3)),
        from: Some(Strategy::Broadcast),
        to: Some(Strategy::Shuffle),
        reason: "the build outgrew the limit".into(),
        estimated: Some(Size { rows: Rows(50), bytes: Bytes(4000) }),
        observed: Size { rows: Rows(5_000_000), bytes: Bytes::mib(400) },
        slices_kept: 2,
        slices_remaining: 9,
        rows_streamed: Rows(17),
    }
}

fn all(catalog: &Catalog) -> Vec<QueryRecord> {
    catalog.queries(&QueryFilter::default(), usize::MAX).unwrap()
}

#[test]
fn a_query_left_running_fails_at_the_version_of_its_last_pivot() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("catalog.db");
    let catalog = Catalog::open(&path).unwrap();
    let done = catalog.begin_query("report", "ada", "SELECT 1").unwrap();
    catalog.end_query(done, &Totals::default(), None).unwrap();
    let left = catalog.begin_query("report", "ada", "SELECT 2").unwrap();
    let spill = Adaptation { kind: PivotKind::Spill, from: None, estimated: None, ..pivot(2) };
    let log = [pivot(2), pivot(3), spill];
    catalog.record_adaptations(left, &log).unwrap();
    drop(catalog);

    let catalog = Catalog::open(&path).unwrap();
    let states: Vec<_> =
        all(&catalog).iter().map(|it| (it.state, it.totals.plan_version.0)).collect();
    assert_eq!(states, [(QueryState::Finished, 1), (QueryState::Failed, 3)]);
    let read = catalog.adaptations(0..u64::MAX, 1).unwrap();
    assert_eq!(read.into_iter().map(|it| it.adaptation).collect::<Vec<_>>(), log);
}

#[test]
fn an_id_is_not_given_again_even_if_its_row_was_lost() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("catalog.db");
    let catalog = Catalog::open(&path).unwrap();
    let ids = (0..=IDS_RESERVED_AT_ONCE).map(|_| catalog.begin_query("", "", "").unwrap());
    let last = ids.max().unwrap();
    catalog.0.database.write(Durability::Now, |db| db.execute("DELETE FROM queries", &[])).unwrap();
    drop(catalog);
    assert!(Catalog::open(&path).unwrap().begin_query("", "", "").unwrap() > last);
}

#[test]
fn a_query_stays_as_it_first_ended() {
    let folder = tempfile::tempdir().unwrap();
    let catalog = Catalog::open(folder.path().join("catalog.db")).unwrap();
    let query = catalog.begin_query("", "", "SELECT 1").unwrap();
    catalog.set_queued(query, true).unwrap();
    assert_eq!(all(&catalog)[0].state, QueryState::Queued);
    let totals = Totals { plan_version: PlanVersion(1), attempts_retried: 4, ..Totals::default() };
    let cancelled = Error::new(SqlState::QUERY_CANCELED, "canceling statement");
    catalog.end_query(query, &totals, Some(&cancelled)).unwrap();
    catalog.end_query(query, &Totals::default(), None).unwrap();
    catalog.set_queued(query, false).unwrap();
    let record = &all(&catalog)[0];
    assert_eq!((record.state, record.totals), (QueryState::Cancelled, totals));
    assert_eq!(record.sqlstate.as_deref(), Some("57014"));
}

#[test]
fn a_filter_narrows_the_history() {
    let folder = tempfile::tempdir().unwrap();
    let catalog = Catalog::open(folder.path().join("catalog.db")).unwrap();
    let ids = ["a", "b", "a", "a"].map(|name| catalog.begin_query(name, "", "").unwrap());
    catalog.end_query(ids[2], &Totals::default(), None).unwrap();
    let filter = QueryFilter {
        ids: ids[1].0..u64::MAX,
        application_name: Some("a".into()),
        state: Some(QueryState::Running),
    };
    let found = catalog.queries(&filter, 10).unwrap();
    assert_eq!(found.iter().map(|it| it.id).collect::<Vec<_>>(), [ids[3]]);
}

#[test]
fn the_list_has_a_users_own_queries_and_takes_a_search_literally() {
    crate::testing::on_each_backend(|location| {
        let catalog = Catalog::open(location).unwrap();
        let asked = [("ada", "SELECT 100%"), ("ada", "SELECT 1000"), ("bob", "SELECT 100%")];
        let ids = asked.map(|(user, sql)| catalog.begin_query("", user, sql).unwrap());
        catalog.end_query(ids[0], &Totals::default(), None).unwrap();
        let listed = |user, shown, search| -> Vec<_> {
            catalog.recent_queries(user, shown, search).unwrap().iter().map(|it| it.id).collect()
        };
        assert_eq!(listed(None, Shown::All, ""), [ids[1], ids[2], ids[0]]);
        assert_eq!(listed(Some("ada"), Shown::All, "select 100%"), [ids[0]]);
        assert_eq!(listed(Some("ada"), Shown::Active, ""), [ids[1]]);
        assert_eq!(listed(Some(""), Shown::All, ""), []);
    });
}

#[test]
fn pruning_takes_the_oldest_with_all_that_is_theirs_and_spares_the_running() {
    crate::testing::on_each_backend(|location| {
        let catalog = Catalog::open(location).unwrap();
        let ids: Vec<_> = (0..6).map(|_| catalog.begin_query("", "", "").unwrap()).collect();
        for &query in &ids[1..] {
            catalog.record_adaptations(query, &[pivot(2)]).unwrap();
            catalog.end_query(query, &Totals::default(), None).unwrap();
            let picture = SavedPicture { query, notable: query <= ids[3], json: "{}".into() };
            catalog.save_pictures(&[picture]).unwrap();
        }
        let day = std::time::Duration::from_secs(86_400);
        let mut retention = Retention { age: day, queries: 3, pictures: 1 };
        assert_eq!(catalog.prune_history(&retention), Ok(2));
        assert_eq!(catalog.adaptations(0..u64::MAX, 10).unwrap().len(), 3);
        let pictured = ids.iter().filter(|&&id| catalog.picture(id).unwrap().is_some());
        assert_eq!(pictured.collect::<Vec<_>>(), [&ids[3], &ids[5]]);
        retention.age = Default::default();
        assert_eq!(catalog.prune_history(&retention), Ok(3));
        assert_eq!(all(&catalog)[0].id, ids[0]);
    });
}
