//! Sorts and limits. Limits in a row become one, so a sort has at most one above it.

use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::{Expr, FetchType, Limit, SkipType, Sort};
use pivotwell_executor::program::Table;
use pivotwell_planner::query::{Relation, TableSnapshot};
use pivotwell_protocol::{Bytes, Rows, SortKey};

use super::{Lowering, Node};

impl Lowering {
    pub(super) fn sort(&mut self, sort: &Sort) -> Result<Node> {
        let input = self.lower(&sort.input)?;
        let (mut keys, mut computed) = (Vec::<SortKey>::new(), Vec::new());
        for key in &sort.expr {
            let expr = input.resolve(&key.expr, sort.input.schema())?;
            if matches!(expr, Expr::Literal(..)) {
                continue;
            }
            let column = self.definitions.compute(expr, None, &mut computed)?;
            if keys.iter().all(|earlier| earlier.column != column) {
                keys.push(SortKey { column, descending: !key.asc, nulls_first: key.nulls_first });
            }
        }
        let columns = input.columns.clone();
        let mut relation = input.with(computed);
        if let (Some(key), Some(rows)) = (keys.first(), sort.fetch) {
            self.shorten_series(&relation, key, rows as u64)?;
        }
        if !keys.is_empty() {
            let is_total =
                self.is_unique(&relation, &Vec::from_iter(keys.iter().map(|it| it.column)));
            relation = Relation::Sort { input: Box::new(relation), keys, is_total };
        }
        Ok(Node { relation: limit(relation, 0, sort.fetch.map(|rows| rows as u64)), columns })
    }

    /// If `relation` only projects a series that is in the order of `key`, ends that after so many `rows`.
    fn shorten_series(&mut self, mut relation: &Relation, key: &SortKey, rows: u64) -> Result<()> {
        while let Relation::Project { input, .. } = relation {
            relation = input;
        }
        if let Relation::Scan { table, fields, .. } = relation
            && let Table::Series { step, .. } = self.definitions.program.table(*table)?
            && fields[..] == [(0, key.column)]
            && key.descending == (*step < 0)
        {
            let listing = &mut self.definitions.tables[table.index()];
            listing.catalog_rows = listing.catalog_rows.min(Rows(rows));
            let size = Bytes(listing.catalog_rows.0.saturating_mul(size_of::<i64>() as u64));
            listing.files = TableSnapshot::of_computed(listing.catalog_rows, size);
        }
        Ok(())
    }

    pub(super) fn limit(&mut self, plan: &Limit) -> Result<Node> {
        let (SkipType::Literal(skip), FetchType::Literal(fetch)) =
            (plan.get_skip_type()?, plan.get_fetch_type()?)
        else {
            return not_impl_err!("LIMIT and OFFSET must be constants");
        };
        let Node { relation, columns } = self.lower(&plan.input)?;
        let page = limit(relation, skip as u64, fetch.map(|rows| rows as u64));
        Ok(Node { relation: self.without_deep_offset(page)?, columns })
    }
}

fn limit(input: Relation, skip: u64, fetch: Option<u64>) -> Relation {
    match input {
        _ if skip == 0 && fetch.is_none() => input,
        Relation::Limit { input, skip: skipped, fetch: fetched } => {
            let left = fetched.map(|rows| rows.saturating_sub(skip));
            let fetch = left.into_iter().chain(fetch).min();
            Relation::Limit { input, skip: skipped.saturating_add(skip), fetch }
        }
        Relation::Project { input, columns } => {
            Relation::Project { input: Box::new(limit(*input, skip, fetch)), columns }
        }
        input => Relation::Limit { input: Box::new(input), skip, fetch },
    }
}
