//! Sorts and limits. Limits in a row become one, so a sort has at most one above it.

use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::{Expr, FetchType, Limit, SkipType, Sort};
use pivotwell_planner::query::Relation;
use pivotwell_protocol::SortKey;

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
        if !keys.is_empty() {
            relation = Relation::Sort { input: Box::new(relation), keys };
        }
        Ok(Node { relation: limit(relation, 0, sort.fetch.map(|rows| rows as u64)), columns })
    }

    pub(super) fn limit(&mut self, plan: &Limit) -> Result<Node> {
        let (SkipType::Literal(skip), FetchType::Literal(fetch)) =
            (plan.get_skip_type()?, plan.get_fetch_type()?)
        else {
            return not_impl_err!("LIMIT and OFFSET must be constants");
        };
        let Node { relation, columns } = self.lower(&plan.input)?;
        Ok(Node { relation: limit(relation, skip as u64, fetch.map(|rows| rows as u64)), columns })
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
