//! Stored tables as of an earlier time, and how long that can be read.

use std::sync::Arc;
use std::time::Duration;

use pivotwell_calendar::{Interval, read_interval};
use pivotwell_catalog::{Layout, PastName, PastTable, Table};
use pivotwell_protocol::{Error, Result, SqlState};

use super::load::NAMELESS;
use super::{PinnedTable, Tables};
use crate::statistics;

const DAY: Duration = Duration::from_hours(24);
const LONGEST_RETENTION_DAYS: u32 = 3650;

/// Reads an interval, such as `7 days`. A month has 30 days. A bare number would be seconds where days may be meant,
/// so it is refused unless it is 0.
pub fn read_retention(text: &str) -> Result<Duration> {
    let length = |Interval { months, days, micros }| {
        let days = DAY.checked_mul(
            u32::try_from(months).ok()?.checked_mul(30)?.checked_add(days.try_into().ok()?)?,
        )?;
        days.checked_add(Duration::from_micros(micros.try_into().ok()?))
    };
    let lacks_a_unit = text.trim().parse::<f64>().is_ok_and(|it| it != 0.0);
    let retention = read_interval(text, None).ok().filter(|_| !lacks_a_unit).and_then(length);
    retention.filter(|it| *it <= DAY * LONGEST_RETENTION_DAYS).ok_or_else(|| {
        Error::new(
            SqlState::INVALID_PARAMETER_VALUE,
            format!("invalid value for retention: \"{text}\""),
        )
        .with_hint(format!(
            "Write a length of time such as '7 days', from '0' to '{LONGEST_RETENTION_DAYS} days'."
        ))
    })
}

impl Tables {
    /// Today's table of that name, and the version that its relation had then. It waits for the catalog.
    pub(super) fn past(&self, name: &PastName) -> Result<(Arc<Table>, PastTable)> {
        let today = self.0.catalog.existing_table(&name.table)?;
        if !today.definition.is_stored() {
            return Err(pivotwell_dialect::no_past_of("of an external table"));
        }
        let past = self.0.catalog.past_table(&today, name)?;
        Ok((today, past))
    }

    /// Also returns the id of today's table. The pinned one has none, since no transaction rests on it.
    pub(super) async fn pin_past(&self, name: &PastName) -> Result<(i64, PinnedTable)> {
        let (today, PastTable { mut table, layout, revision }) = self.past(name)?;
        let files = self.stored()?.pin_past(table.id, revision, name.time).await?;
        let files = files.ok_or_else(|| name.not_retained())?;
        table.statistics =
            statistics::resize(&table.statistics, Some(files.files().summary().live_rows()), None);
        (table.id, table.definition.name) = (NAMELESS, name.to_string());
        Ok((today.id, PinnedTable::stored(Arc::new(table), files, layout)))
    }
}

/// The columns that are the same in two versions of a relation, by their names and their ids.
/// A replacement shares none with the table before it.
pub fn same_columns(versions: [(&Table, &Layout); 2]) -> Vec<String> {
    if versions[0].1.lineage != versions[1].1.lineage {
        return Vec::new();
    }
    let [one, other] = versions.map(|(table, layout)| {
        Vec::from_iter(
            table.definition.schema.fields().iter().map(|it| it.name()).zip(layout.fields.ids()),
        )
    });
    one.into_iter().filter(|it| other.contains(it)).map(|(name, _)| name.clone()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retention_is_an_interval_of_at_most_ten_years() {
        let seconds = |text| read_retention(text).map(|it| it.as_secs()).ok();
        let taken = ["0", "1s", "7 days", "1 day 2 hours", "1 month"].map(seconds);
        assert_eq!(taken, [0, 1, 604_800, 93_600, 2_592_000].map(Some));
        assert_eq!(["-1 day", "11 years", "infinity", "soon", "", "7"].map(seconds), [None; 6]);
    }
}
