use pivotwell_protocol::{Save, Totals};

use super::*;
use crate::testing::on_each_backend;
use crate::{QueryChange, QueryState};

fn start(location: &str, name: &str, version: &str) -> Result<Catalog> {
    let catalog = Catalog::open(location)?;
    catalog.join(Member { name: name.into(), version: version.into(), ..Member::default() })?;
    Ok(catalog)
}

fn part(number: u32) -> QueryChange {
    QueryChange::Save(Save {
        journal: Some((number, vec![number as u8].into())),
        ..Save::default()
    })
}

#[test]
fn g18_two_coordinators_never_share_the_prefix_of_their_process_ids() {
    on_each_backend(|location| {
        let old = start(location, "old", "1").unwrap();
        let restarts = |db: &crate::Transaction| db.advance("coordinators", DISTINCT_IDS - 1);
        old.database().write(Durability::Now, restarts).unwrap();
        let new = start(location, "new", "1").unwrap();
        assert_ne!(old.member().0 % DISTINCT_IDS, new.member().0 % DISTINCT_IDS);
    });
}

#[test]
fn an_owner_that_has_been_taken_over_can_write_nothing() {
    on_each_backend(|location| {
        let [old, new] = ["old", "new"].map(|name| start(location, name, "1").unwrap());
        let first = old.begin_query("", "ada", "SELECT 1").unwrap();
        assert_eq!(new.take_over(first).unwrap(), None, "it has no journal");
        [0, 1, 1].into_iter().for_each(|number| old.record_now(first, part(number)).unwrap());

        let (second, journal) = new.take_over(first).unwrap().unwrap();
        assert_eq!(journal, [vec![0], vec![1]]);
        assert_eq!(old.take_over(first).unwrap(), None, "only one takes over");
        let end = || QueryChange::End { totals: Totals::default(), error: None };
        for change in [part(2), QueryChange::Queued(true), end()] {
            assert_eq!(old.record_now(first, change), Err(Error::taken_over()));
        }
        let record = new.query(first.query).unwrap().unwrap();
        assert_eq!((record.state, record.coordinator.as_str()), (QueryState::Running, "new"));

        let (third, journal) = old.take_over(second).unwrap().unwrap();
        assert_eq!(journal.len(), 2);
        old.record_now(third, end()).unwrap();
        let parts = old.database().read(|db| db.value::<u64>("SELECT count(*) FROM journals", &[]));
        assert_eq!((parts.unwrap(), new.take_over(third).unwrap()), (Some(0), None));
    });
}

#[test]
fn n25_a_long_start_of_a_journal_is_stored_in_pieces() {
    on_each_backend(|location| {
        let [old, new] = ["old", "new"].map(|name| start(location, name, "1").unwrap());
        let term = old.begin_query("", "ada", "SELECT 1").unwrap();
        let long = bytes::Bytes::from(Vec::from_iter(0..251).repeat(70_000));
        let save = Save { journal: Some((0, long.clone())), ..Save::default() };
        old.record_now(term, QueryChange::Save(save)).unwrap();
        let longest = "SELECT CAST(max(length(entries)) AS BIGINT) FROM journals";
        assert_eq!(old.database().read(|db| db.value::<u64>(longest, &[])), Ok(Some(8 << 20)));
        assert!(new.start_of_journal(term.query).unwrap() == Some(long.clone()));

        old.record_now(term, part(2)).unwrap();
        assert!(new.take_over(term).unwrap().is_none(), "a part is missing");
        old.record_now(term, part(1)).unwrap();
        let (_, journal) = new.take_over(term).unwrap().unwrap();
        assert!(journal == [long, vec![1].into(), vec![2].into()]);
    });
}

#[test]
fn seats_never_add_up_to_more_than_the_limit() {
    on_each_backend(|location| {
        let [first, second] = ["a", "b"].map(|name| start(location, name, "1").unwrap());
        assert_eq!((first.take_seats(7, 10), second.take_seats(7, 10)), (Ok(7), Ok(3)));
        first.renew(5, &[]).unwrap();
        assert_eq!(second.take_seats(7, 10), Ok(5));
        first.leave().unwrap();
        assert_eq!(second.take_seats(7, 10), Ok(7));
    });
}

#[test]
fn another_version_joins_only_once_the_others_are_gone() {
    on_each_backend(|location| {
        let running = start(location, "a", "1").unwrap();
        let refusal = start(location, "b", "2").unwrap_err();
        assert_eq!(refusal.message, "this coordinator runs version 2, and a runs 1");
        let upgraded = start(location, "a", "2").unwrap();
        assert_eq!(running.cluster_id(), upgraded.cluster_id());
    });
}

#[test]
fn a_query_never_begins_under_a_lapsed_lease() {
    on_each_backend(|location| {
        let catalog = start(location, "a", "1").unwrap();
        let lapse = "UPDATE coordinators SET renewed_at = 0";
        catalog.database().write(Durability::Now, |db| db.execute(lapse, &[])).unwrap();
        catalog.begin_query("", "", "").unwrap();
        assert!(catalog.roll().unwrap().coordinators[0].is_alive());
    });
}
