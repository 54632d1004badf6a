//! The rows that queries have found in tables, to set beside what the statistics say.
//!
//! A count never changes a table's statistics. It only tells who should be analyzed.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use chrono::{DateTime, Utc};
use pivotwell_protocol::{QueryId, Result, Rows};

use crate::contents::Edit;
use crate::{Catalog, Durability, Table, Transaction, values};

/// Statistics that are off by this factor are wrong.
const WRONG: f64 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Count {
    pub rows: Rows,
    /// What the statistics said then.
    pub believed: Rows,
    pub at: DateTime<Utc>,
    pub query: QueryId,
}

/// What is known of how true one table's statistics are.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Health {
    /// The latest, unless the statistics have changed since in a way that it cannot judge.
    pub count: Option<Count>,
    /// If it was set for this table. Otherwise `--auto-analyze` decides, which is off by default:
    /// `pivotwell/src/operations.rs` has the reasons, and journal/timing.md the cost.
    pub auto_analyze: Option<bool>,
}

impl Count {
    /// How far the statistics of `table` are from it, as a factor of at least 1.
    pub fn error_factor(&self, table: &Table) -> f64 {
        let [counted, said] = [self.rows, table.statistics.rows].map(|it| it.0.max(1) as f64);
        counted.max(said) / counted.min(said)
    }

    pub fn shows_wrong(&self, table: &Table) -> bool {
        self.error_factor(table) >= WRONG
    }
}

impl Catalog {
    /// `counts` is by the table's id. A later count that another coordinator has stored stays.
    pub fn record_counts(&self, counts: &HashMap<i64, Count>) -> Result<()> {
        let mut rows: Vec<_> = counts.iter().collect();
        rows.sort_by_key(|(table, _)| **table);
        let rows = rows.iter().map(|(id, it)| values![id, it.rows, it.believed, it.at, it.query]);
        self.database().write_rows(Durability::Soon, |db| {
            db.execute_each(
                "INSERT INTO table_counts (table_id, counted_rows, believed_rows, counted_at, query_id)
                 VALUES ($1, $2, $3, $4, $5)
                 ON CONFLICT (table_id) DO UPDATE
                 SET counted_rows = $2, believed_rows = $3, counted_at = $4, query_id = $5
                 WHERE coalesce(table_counts.counted_at, 0) <= $4",
                rows.clone(),
            )
            .map(drop)
        })
    }

    /// Every table, by name.
    pub fn health(&self) -> Result<Vec<(std::sync::Arc<Table>, Health)>> {
        let sql = "SELECT table_id, counted_rows, believed_rows, counted_at, query_id, auto_analyze
                   FROM table_counts";
        let known: Vec<(i64, Health)> = self.database().read(|db| {
            db.map(sql, &[], |row| {
                let count = row.get::<Option<Rows>>(1)?.map(|rows| -> Result<_> {
                    Ok(Count { rows, believed: row.get(2)?, at: row.get(3)?, query: row.get(4)? })
                });
                Ok((row.get(0)?, Health { count: count.transpose()?, auto_analyze: row.get(5)? }))
            })
        })?;
        let known: HashMap<_, _> = known.into_iter().collect();
        let wanted = self.uncommitted(|it| it.auto_analyze.clone()).unwrap_or_default();
        let with_health = self.tables().into_iter().map(|table| {
            let mut health = known.get(&table.id).copied().unwrap_or_default();
            health.auto_analyze = wanted.get(&table.id).copied().or(health.auto_analyze);
            health
                .count
                .take_if(|it| it.believed != table.statistics.rows && it.shows_wrong(&table));
            (table, health)
        });
        Ok(with_health.collect())
    }

    pub fn set_auto_analyze(&self, table: &Table, wanted: bool) -> Result<()> {
        self.edit([Edit::AutoAnalyze { table: table.id, wanted }])
    }

    /// Whether the caller is to analyze `table` now. Of all coordinators, one is told so at most
    /// once in `rest`.
    pub fn claim_analysis(&self, table: &Table, rest: Duration) -> Result<bool> {
        let sql = "UPDATE table_counts SET healed_at = now_micros()
                   WHERE table_id = $1 AND coalesce(healed_at, 0) + $2 < now_micros()";
        let claim = |db: &crate::Transaction| db.execute(sql, &values![table.id, rest]);
        Ok(self.database().write(Durability::Soon, claim)? > 0)
    }
}

/// `auto_analyze` is by the table's id.
pub(crate) fn save(db: &Transaction, auto_analyze: &BTreeMap<i64, bool>) -> Result<()> {
    let sql = "INSERT INTO table_counts (table_id, auto_analyze) VALUES ($1, $2)
               ON CONFLICT (table_id) DO UPDATE SET auto_analyze = $2";
    db.execute_each(sql, auto_analyze.iter().map(|(id, wanted)| values![id, wanted])).map(drop)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::testing::on_each_backend;
    use crate::{Statistics, TableDefinition};

    #[test]
    fn a_count_is_shown_until_the_statistics_move_away_and_is_acted_on_once() {
        on_each_backend(|location| {
            let catalog = Catalog::open(location).unwrap();
            let (name, location, format) =
                ("depots".to_owned(), "/d".to_owned(), Default::default());
            let schema = Arc::new(arrow::datatypes::Schema::empty());
            let definition = TableDefinition { name, location, schema, declared: false, format };
            let table = catalog.create_table(definition, Statistics::default(), false).unwrap();
            let count = |rows, seconds| {
                let at = DateTime::from_timestamp(seconds, 0).unwrap();
                Count { rows: Rows(rows), believed: Rows(0), at, query: QueryId(1) }
            };
            catalog.set_auto_analyze(&table, true).unwrap();
            for counted in [count(10, 1), count(30, 3), count(20, 2)] {
                catalog.record_counts(&HashMap::from([(table.id, counted)])).unwrap();
            }
            let health = Health { count: Some(count(30, 3)), auto_analyze: Some(true) };
            assert_eq!(catalog.health().unwrap()[0].1, health);

            let claims = [(); 2].map(|()| catalog.claim_analysis(&table, Duration::from_secs(60)));
            assert_eq!(claims, [Ok(true), Ok(false)]);
            for (rows, is_shown) in [(31, true), (1000, false)] {
                let revise = move |old: &Statistics| Statistics { rows: Rows(rows), ..old.clone() };
                catalog.revise_statistics(&table, revise).unwrap();
                assert_eq!(catalog.health().unwrap()[0].1.count.is_some(), is_shown);
            }
        });
    }
}
