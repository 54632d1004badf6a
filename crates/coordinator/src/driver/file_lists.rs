//! Bounds the memory that open queries take for the lists of their external files. A stored table's list
//! is shared by all queries, and does not count.

use pivotwell_planner::query::Query;
use pivotwell_protocol::{Bytes, Error, Result, SqlState};
use pivotwell_snapshot::SnapshotName;

use super::{Driver, Owned};

/// About what a query keeps for each, in its plan and its slices.
const BYTES_A_ROW_GROUP: u64 = 170;
const BYTES_A_FILE: u64 = 500;
/// A query with no more than this is never refused.
const SMALL: Bytes = Bytes::mib(1);

impl Driver {
    pub(super) fn admit_file_lists(&self, owned: &Owned, query: &Query) -> Result<()> {
        let lists = query.tables.iter().map(|table| &table.files);
        let own = lists.filter(|it| {
            !matches!(it.name(), SnapshotName::Stored { .. } | SnapshotName::Past { .. })
        });
        let sizes = own.map(|it| it.files().summary());
        let each = sizes.map(|it| BYTES_A_FILE * it.files + BYTES_A_ROW_GROUP * it.row_groups);
        let wanted = Bytes(each.sum());
        if wanted <= SMALL {
            return Ok(());
        }
        let room = self.room_for_file_lists.lock();
        let (mut all, mut own) = (Bytes(0), Bytes(0));
        for other in self.terms.all() {
            let bytes = other.file_list_bytes.get().copied().unwrap_or_default();
            all += bytes;
            own += if other.user == owned.user { bytes } else { Bytes(0) };
        }
        check(wanted, own, all, *room)?;
        owned.file_list_bytes.get_or_init(|| wanted);
        Ok(())
    }
}

/// A user's `own` queries may have half of the `room`. One query alone may have any size.
fn check(wanted: Bytes, own: Bytes, all: Bytes, room: Bytes) -> Result<()> {
    let fits = |held: Bytes, most: u64| held.0 == 0 || (held + wanted).0 <= most;
    if fits(own, room.0 / 2) && fits(all, room.0) {
        return Ok(());
    }
    let message = "too many queries of large tables are open at this coordinator";
    Err(Error::new(SqlState::INSUFFICIENT_RESOURCES, message)
        .with_detail(format!("Lists of files may take {room}, and half of that for one user."))
        .with_hint("Run it again once others have ended, or add a coordinator."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn n17_lists_of_files_are_bounded_for_each_user_and_for_all() {
        let fits =
            |wanted, own, all| check(Bytes(wanted), Bytes(own), Bytes(all), Bytes(100)).is_ok();
        assert!(fits(500, 0, 0) && fits(25, 25, 75) && fits(60, 0, 40));
        assert!(!fits(26, 25, 25) && !fits(30, 0, 75));
    }
}
