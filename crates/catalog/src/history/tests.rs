use pivotwell_protocol::{Bytes, PivotKind, Save, SqlState, Strategy};

use super::*;
use crate::testing::on_each_backend;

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

fn end(totals: Totals, error: Option<Error>) -> QueryChange {
    QueryChange::End { totals, error }
}

#[test]
fn a_query_that_another_fails_keeps_the_version_of_its_last_pivot() {
    on_each_backend(|location| {
        let owner = Catalog::open(location).unwrap();
        let left = owner.begin_query("report", "ada", "SELECT 2").unwrap();
        let spill = Adaptation { kind: PivotKind::Spill, from: None, estimated: None, ..pivot(2) };
        let log = [pivot(2), pivot(3), spill];
        let totals =
            Totals { plan_version: PlanVersion(3), attempts_retried: 1, ..Totals::default() };
        let save = Save { journal: None, pivots: (1..).zip(log.clone()).collect(), totals };
        (0..2).for_each(|_| owner.record_now(left, QueryChange::Save(save.clone())).unwrap());

        let other = Catalog::open(location).unwrap();
        other.record_now(left, end(Totals::default(), Some(Error::internal("gone")))).unwrap();
        let record = &all(&other)[0];
        assert_eq!((record.state, record.totals), (QueryState::Failed, totals));
        let read = other.adaptations(0..u64::MAX, 1).unwrap();
        assert_eq!(read.into_iter().map(|it| it.adaptation).collect::<Vec<_>>(), log);
        let late = Save { pivots: vec![(4, pivot(4))], ..save };
        assert_eq!(owner.record_now(left, QueryChange::Save(late)), Err(Error::taken_over()));
        assert_eq!(other.adaptations(0..u64::MAX, 1).unwrap().len(), log.len());
    });
}

#[test]
fn p27_only_a_read_that_its_owner_has_not_ended_is_opened_again() {
    on_each_backend(|location| {
        let [owner, other] = [(); 2].map(|()| Catalog::open(location).unwrap());
        let [read, write] =
            ["SELECT", "INSERT"].map(|it| owner.begin_query("", "ada", it).unwrap());
        let stopped = || end(Totals::default(), Some(Error::new(SqlState::ADMIN_SHUTDOWN, "")));
        owner.note_read(read);
        for term in [read, write] {
            owner.record_now(term, QueryChange::GoesOn).unwrap();
            other.record_now(term, stopped()).unwrap();
        }
        let save = Save { journal: None, pivots: vec![(1, pivot(2))], totals: Totals::default() };
        let saved = |term| owner.record_now(term, QueryChange::Save(save.clone()));
        assert_eq!([read, write].map(saved), [Ok(()), Err(Error::taken_over())]);
        assert_eq!(other.adaptations(0..u64::MAX, 1).unwrap().len(), 1);
        assert_eq!(other.roll().unwrap().queries[0].term, read);
        owner.record_now(read, stopped()).unwrap();
        assert_eq!(saved(read), Err(Error::taken_over()));
    });
}

#[test]
fn rec28_a_rollback_that_the_database_refuses_is_recorded_later() {
    on_each_backend(|location| {
        let catalog = Catalog::open(location).unwrap();
        let write = catalog.begin_query("", "ada", "INSERT").unwrap();
        catalog.record_now(write, end(Totals::default(), None)).unwrap();
        let run = |sql| catalog.database().write(Durability::Now, |db| db.script(sql)).unwrap();
        run("ALTER TABLE queries RENAME TO away");
        assert!(catalog.record_now(write, QueryChange::RolledBack).is_err());
        run("ALTER TABLE away RENAME TO queries");
        assert!((0..600).any(|_| {
            std::thread::sleep(std::time::Duration::from_millis(100));
            all(&catalog)[0].state == QueryState::Failed
        }));
    });
}

#[test]
fn an_id_is_not_given_again_even_if_its_row_was_lost() {
    on_each_backend(|location| {
        let catalog = Catalog::open(location).unwrap();
        let last = (0..=IDS_RESERVED_AT_ONCE).map(|_| catalog.next_query_id().unwrap()).max();
        assert!(Catalog::open(location).unwrap().next_query_id().ok() > last);
    });
}

#[test]
fn a_query_stays_as_it_first_ended() {
    on_each_backend(|location| {
        let catalog = Catalog::open(location).unwrap();
        let query = catalog.begin_query("", "", "SELECT 1").unwrap();
        catalog.record_now(query, QueryChange::Queued(true)).unwrap();
        assert_eq!(all(&catalog)[0].state, QueryState::Queued);
        let totals =
            Totals { plan_version: PlanVersion(1), attempts_retried: 4, ..Totals::default() };
        let cancelled = Error::new(SqlState::QUERY_CANCELED, "canceling statement");
        catalog.record_now(query, end(totals, Some(cancelled))).unwrap();
        catalog.record_now(query, end(Totals::default(), None)).unwrap_err();
        catalog.record_now(query, QueryChange::Queued(false)).unwrap_err();
        let record = &all(&catalog)[0];
        assert_eq!((record.state, record.totals), (QueryState::Cancelled, totals));
        assert_eq!(record.sqlstate.as_deref(), Some("57014"));
    });
}

#[test]
fn each_cost_is_read_back_as_it_was_recorded() {
    on_each_backend(|location| {
        let catalog = Catalog::open(location).unwrap();
        let query = catalog.begin_query("", "", "SELECT 1").unwrap();
        assert_eq!(all(&catalog)[0].totals.costs, Costs::default());
        let [cpu, cpu_discarded, queued, idle] = [1, 2, 3, 1 << 40].map(Duration::from_micros);
        let (bytes_scanned, memory_peak, outputs_discarded, detours) = (Bytes(5), Bytes(6), 7, 8);
        let costs = Costs {
            cpu,
            cpu_discarded,
            queued,
            idle,
            bytes_scanned,
            memory_peak,
            outputs_discarded,
            detours,
        };
        let totals = Totals { plan_version: PlanVersion(1), costs, ..Totals::default() };
        catalog.record_now(query, end(totals, None)).unwrap();
        assert_eq!(all(&catalog)[0].totals, totals);
    });
}

#[test]
fn a_filter_narrows_the_history() {
    on_each_backend(|location| {
        let catalog = Catalog::open(location).unwrap();
        let begun = ["a", "b", "a", "a"].map(|name| catalog.begin_query(name, "", "").unwrap());
        catalog.record_now(begun[2], end(Totals::default(), None)).unwrap();
        let filter = QueryFilter {
            ids: begun[1].query.0..u64::MAX,
            application_name: Some("a".into()),
            state: Some(QueryState::Running),
            user: None,
        };
        let found = catalog.queries(&filter, 10).unwrap();
        assert_eq!(found.iter().map(|it| it.id).collect::<Vec<_>>(), [begun[3].query]);
    });
}

#[test]
fn the_list_has_a_users_own_queries_and_takes_a_search_literally() {
    on_each_backend(|location| {
        let catalog = Catalog::open(location).unwrap();
        let asked = [("ada", "SELECT 100%"), ("ada", "SELECT 1000"), ("bob", "SELECT 100%")];
        let ids = asked.map(|(user, sql)| catalog.begin_query("", user, sql).unwrap().query);
        catalog.record_now(Term::first(ids[0]), end(Totals::default(), None)).unwrap();
        let listed = |user: Option<&str>, shown, search| -> Vec<_> {
            catalog
                .recent_queries(user.map(Into::into).as_ref(), shown, search)
                .unwrap()
                .iter()
                .map(|it| it.id)
                .collect()
        };
        assert_eq!(listed(None, Shown::All, ""), [ids[1], ids[2], ids[0]]);
        assert_eq!(listed(Some("ada"), Shown::All, "select 100%"), [ids[0]]);
        assert_eq!(listed(Some("ada"), Shown::Active, ""), [ids[1]]);
        assert_eq!(listed(Some(""), Shown::All, ""), []);
    });
}

#[test]
fn pruning_takes_the_oldest_with_all_that_is_theirs_and_spares_the_running() {
    on_each_backend(|location| {
        let catalog = Catalog::open(location).unwrap();
        let ids: Vec<_> = (0..6).map(|_| catalog.begin_query("", "", "").unwrap().query).collect();
        for &query in &ids[1..] {
            let save = Save { pivots: vec![(1, pivot(2))], ..Save::default() };
            catalog.record_now(Term::first(query), QueryChange::Save(save)).unwrap();
            catalog.record_now(Term::first(query), end(Totals::default(), None)).unwrap();
            let profile =
                SavedProfile { query, epoch: Some(0), notable: query <= ids[3], json: "{}".into() };
            catalog.save_profiles(&[profile]).unwrap();
        }
        let day = std::time::Duration::from_secs(86_400);
        let mut retention = Retention { age: day, queries: 3, profiles: 1 };
        assert_eq!(catalog.prune_history(&retention), Ok(2));
        assert_eq!(catalog.adaptations(0..u64::MAX, 10).unwrap().len(), 3);
        let profiled = ids.iter().filter(|&&id| catalog.profile(id).unwrap().is_some());
        assert_eq!(profiled.collect::<Vec<_>>(), [&ids[3], &ids[5]]);
        retention.age = Default::default();
        assert_eq!(catalog.prune_history(&retention), Ok(3));
        assert_eq!(all(&catalog)[0].id, ids[0]);
    });
}

#[test]
fn rec10_an_end_that_overtakes_a_pivot_has_the_last_version_of_the_log() {
    on_each_backend(|location| {
        let catalog = Catalog::open(location).unwrap();
        let term = catalog.begin_query("", "", "").unwrap();
        let at = |version| Totals { plan_version: PlanVersion(version), ..Totals::default() };
        let save = |version| {
            let pivots = vec![(version, pivot(version))];
            QueryChange::Save(Save { journal: None, pivots, totals: at(version) })
        };
        catalog.record_now(term, save(2)).unwrap();
        catalog.record_now(term, end(at(3), Some(Error::cancelled()))).unwrap();
        catalog.record_now(term, save(3)).unwrap_err();
        assert_eq!(catalog.adaptations(0..u64::MAX, 1).unwrap().len(), 1);
        assert_eq!(all(&catalog)[0].totals, at(2));
    });
}

#[test]
fn rec13_an_earlier_owner_does_not_replace_a_profile() {
    on_each_backend(|location| {
        let catalog = Catalog::open(location).unwrap();
        let first = catalog.begin_query("", "", "").unwrap();
        let origin = Save { journal: Some((0, "origin".into())), ..Save::default() };
        catalog.record_now(first, QueryChange::Save(origin)).unwrap();
        let (second, _) = catalog.take_over(first).unwrap().unwrap();
        let (query, old, new) = (first.query, Some(first.epoch), Some(second.epoch));
        for (epoch, json, kept) in
            [(old, "a", "a"), (new, "b", "b"), (old, "c", "b"), (None, "d", "b")]
        {
            let profile = SavedProfile { query, epoch, notable: true, json: json.into() };
            catalog.save_profiles(&[profile]).unwrap();
            assert_eq!(catalog.profile(query).unwrap().unwrap(), kept);
        }
    });
}

#[test]
fn con3_a_failed_query_keeps_the_highest_costs_of_its_owner() {
    on_each_backend(|location| {
        let catalog = Catalog::open(location).unwrap();
        let term = catalog.begin_query("", "", "").unwrap();
        let spend = |term, seconds| {
            let costs = Costs { cpu: Duration::from_secs(seconds), ..Costs::default() };
            let totals = Totals { costs, ..Totals::default() };
            catalog.record_now(term, QueryChange::Spent(totals)).unwrap();
            all(&catalog)[0].totals.costs.cpu.as_secs()
        };
        assert_eq!([5, 4, 6].map(|seconds| spend(term, seconds)), [5, 5, 6]);
        assert_eq!(spend(Term { epoch: 7, ..term }, 9), 6);
        catalog.record_now(term, end(Totals::default(), Some(Error::internal("gone")))).unwrap();
        assert_eq!(spend(term, 9), 6);
    });
}
