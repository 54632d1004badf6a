//! Has many tasks find the rows that follow a deep `OFFSET`.
//!
//! One task would otherwise sort all the rows that it skips. A window can number them in [ranges](super::division).

use datafusion::common::Result;
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{ExprFunctionExt, SortExpr, WindowFrame, lit};
use itertools::Itertools;
use pivotwell_executor::program;
use pivotwell_planner::query::Relation;
use pivotwell_protocol::{ColumnId, Window};

use super::division;
use crate::lower::Lowering;

/// One task skips fewer rows in less time than the window's stages take.
const DEEP: u64 = 1_000_000;

impl Lowering {
    /// The same rows in the same order. If `relation` only projects a deep page of a sort, a window finds that.
    pub(in crate::lower) fn without_deep_offset(&mut self, relation: Relation) -> Result<Relation> {
        let (input, keys, is_total, skip, fetch) = match relation {
            Relation::Project { input, columns } => {
                let input = Box::new(self.without_deep_offset(*input)?);
                return Ok(Relation::Project { input, columns });
            }
            Relation::Limit { input, skip: skip @ DEEP.., fetch }
                if self.round_numbers.is_empty() =>
            {
                match *input {
                    Relation::Sort { input, keys, is_total } => {
                        (input, keys, is_total, skip, fetch)
                    }
                    other => return Ok(Relation::Limit { input: Box::new(other), skip, fetch }),
                }
            }
            other => return Ok(other),
        };
        let order = keys.iter().map(|key| {
            SortExpr::new(program::column(key.column), !key.descending, key.nulls_first)
        });
        let order = order.collect_vec();
        let call = row_number().order_by(order.clone()).window_frame(WindowFrame::new(Some(true)));
        let mut window =
            Window { partition: Vec::new(), calls: Vec::new(), top_n: None, division: None };
        let number: ColumnId = self.window_call(&mut window, &call.build()?)?;
        window.division = division::of(&window, &order, &self.definitions.program).map(Box::new);
        let page = |input, skip| Relation::Limit {
            input: Box::new(Relation::Sort { input, keys, is_total }),
            skip,
            fetch,
        };
        if window.division.is_none() {
            return Ok(page(input, skip));
        }
        self.definitions.exprs[window.calls[0].1.index()].volatile = !is_total;
        let last = fetch.map_or(u64::MAX, |fetch| skip.saturating_add(fetch));
        let number = program::column(number);
        let predicate = self
            .definitions
            .predicate(number.clone().gt(lit(skip)).and(number.lt_eq(lit(last))))?;
        let numbered = Box::new(Relation::Window { input, window, by_round: None, totals: None });
        Ok(page(Box::new(Relation::Filter { input: numbered, predicate }), 0))
    }
}
