//! Each item, aggregate and window call of a volatile function draws its own values.
//!
//! Equal expressions are computed once, so one that repeats an earlier one is made to differ. A key that
//! repeats an item then means the first such item, as in PostgreSQL.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, lit};
use pivotwell_visit::TreeNode;

use crate::algebra::contains;
use crate::functions::NAMED_CAST;
use crate::subquery::subquery_of;
use crate::with::can_vary;

/// The volatile expressions of one `SELECT` so far.
#[derive(Default)]
pub struct Draws(Vec<Expr>);

impl Draws {
    pub fn keep_apart(&mut self, value: Expr) -> Result<Expr> {
        if !is_drawn(&value) {
            return Ok(value);
        }
        // The parts of one percentile read one list of its group's values.
        let mut lists: Vec<(Expr, Expr)> = vec![];
        let calls_apart = value.transform_up(|mut part| {
            if let Some((_, kept)) = lists.iter().find(|(list, _)| *list == part) {
                return Ok(Transformed::yes(kept.clone()));
            }
            let list = is_list_of_group(&mut part).then(|| part.clone());
            if matches!(
                part,
                Expr::AggregateFunction(_) | Expr::WindowFunction(_) | Expr::Unnest(_)
            ) && let Some(number) = self.repeats(&part)
                && let Some(first) = first_argument(&mut part)
            {
                *first = NAMED_CAST.call(vec![std::mem::take(first), number]);
            }
            lists.extend(list.map(|list| (list, part.clone())));
            Ok(Transformed::yes(part))
        });
        let mut value = calls_apart?.data;
        if first_argument(&mut value).is_none()
            && let Some(number) = self.repeats(&value)
        {
            value = NAMED_CAST.call(vec![value, number]);
        }
        Ok(value)
    }

    /// A number of its own, if an equal one has been drawn before.
    fn repeats(&mut self, value: &Expr) -> Option<Expr> {
        let is_repeated = self.0.contains(value);
        self.0.extend(is_drawn(value).then(|| value.clone()));
        is_repeated.then(|| lit(self.0.len() as i64))
    }
}

pub fn is_drawn(value: &Expr) -> bool {
    let varies = |part: &Expr| subquery_of(part).is_some_and(|it| can_vary(&it.subquery));
    contains(value, |part| part.is_volatile_node() || varies(part))
}

fn is_list_of_group(call: &mut Expr) -> bool {
    matches!(call, Expr::AggregateFunction(it) if it.func.name() == "array_agg")
        && matches!(first_argument(call), Some(Expr::ScalarFunction(it)) if it.func == *NAMED_CAST)
}

fn first_argument(call: &mut Expr) -> Option<&mut Expr> {
    match call {
        Expr::AggregateFunction(call) => call.params.args.first_mut(),
        Expr::WindowFunction(call) => call.params.args.first_mut(),
        Expr::Unnest(call) => Some(&mut call.expr),
        _ => None,
    }
}
