//! Respells the query of a view from before names and groupings were all PostgreSQL's.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DataType, Distinct, ExactNumberInfo, Expr, Ident, Join, JoinConstraint,
    JoinOperator, OrderByKind, Query, Select, SelectItem, SetExpr, TableFactor, TableWithJoins,
    TimezoneInfo, VisitorMut,
};
use pivotwell_visit::{VisitMut, visit_expressions_mut};

use super::table_name;
use crate::names::{folded, of_item};
use crate::parse::{take, unbracketed};

/// Keeps what the view cannot do without: the names of its items, the types of its matches, and the
/// tables of `public` that it found as `pg_catalog.name`.
pub fn keep_names_and_types(query: &mut Query, is_public: &dyn Fn(&str) -> bool) {
    let _ = query.visit(&mut Keeper { is_public });
}

struct Keeper<'a> {
    is_public: &'a dyn Fn(&str) -> bool,
}

impl VisitorMut for Keeper<'_> {
    type Break = Infallible;

    /// A key means the item that PostgreSQL calls so, though that item is about to get another name.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        let SetExpr::Select(select) = &mut *query.body else { return ControlFlow::Continue(()) };
        let mut keys = vec![];
        if let Some(OrderByKind::Expressions(own)) = query.order_by.as_mut().map(|it| &mut it.kind)
        {
            keys.extend(own.iter_mut().map(|key| &mut key.expr));
        }
        if let Some(Distinct::On(own)) = &mut select.distinct {
            keys.extend(own);
        }
        for key in keys {
            let Expr::Identifier(name) = unbracketed(key) else { continue };
            let named = select.projection.iter().filter(|it| of_item(it) == Some(folded(name)));
            if let [item @ SelectItem::UnnamedExpr(value)] = Vec::from_iter(named)[..]
                && other_name_then(item).is_some()
            {
                *key = value.clone();
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        for item in &mut select.projection {
            if let Some(name) = other_name_then(item)
                && let SelectItem::UnnamedExpr(value) = item
            {
                let alias = Ident::with_quote('"', name);
                *item = SelectItem::ExprWithAlias { expr: take(value), alias };
            }
        }
        ControlFlow::Continue(())
    }

    /// `a ~ b || c` was a condition.
    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        use BinaryOperator::{Arrow, HashArrow, HashLongArrow, LongArrow, StringConcat};
        if let Expr::BinaryOp { left, op, right } = expr
            && matches!(op, StringConcat | Arrow | LongArrow | HashArrow | HashLongArrow)
            && let Expr::BinaryOp { op: test, right: pattern, .. } = &mut **left
            && test.to_string().contains('~')
        {
            let (first, op, right) = (Box::new(take(pattern)), op.clone(), Box::new(take(right)));
            **pattern = Expr::Nested(Box::new(Expr::BinaryOp { left: first, op, right }));
            *expr = take(left);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Table { name, .. } = table
            && let Some((Some(schema), own)) = table_name(name)
            && schema == "pg_catalog"
            && (self.is_public)(&own)
        {
            *name = Ident::with_quote('"', own).into();
        }
        ControlFlow::Continue(())
    }
}

/// What an item was called, if that is not its name now.
fn other_name_then(item: &SelectItem) -> Option<String> {
    let SelectItem::UnnamedExpr(mut value) = item.clone() else { return None };
    let _ = visit_expressions_mut(&mut value, |part| {
        let data_type = match part {
            Expr::Cast { data_type, .. } => Some(data_type),
            Expr::TypedString(constant) => Some(&mut constant.data_type),
            _ => None,
        };
        match data_type {
            Some(DataType::Float(precision)) => *precision = ExactNumberInfo::None,
            Some(DataType::Timestamp(Some(_), zone @ TimezoneInfo::WithTimeZone)) => {
                *zone = TimezoneInfo::None
            }
            _ => {}
        }
        match part {
            Expr::CompoundFieldAccess { access_chain, .. } => access_chain.clear(),
            Expr::BinaryOp { op: op @ BinaryOperator::Overlaps, .. } => *op = BinaryOperator::Eq,
            _ => {}
        }
        ControlFlow::<Infallible>::Continue(())
    });
    of_item(&SelectItem::UnnamedExpr(value)).filter(|then| Some(then) != of_item(item).as_ref())
}

/// Nests the joins that follow a natural one, as they once were. That tells which columns `*` had.
pub fn nest_after_natural_joins(query: &mut Query) {
    let _ = query.visit(&mut Nester);
}

struct Nester;

impl VisitorMut for Nester {
    type Break = Infallible;

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        select.from.iter_mut().for_each(nest);
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::NestedJoin { table_with_joins, .. } = table {
            nest(table_with_joins);
        }
        ControlFlow::Continue(())
    }
}

fn nest(chain: &mut TableWithJoins) {
    use JoinOperator::{FullOuter, Inner, Left, LeftOuter, Right, RightOuter};
    let is_natural = |join: &Join| match &join.join_operator {
        JoinOperator::Join(on)
        | Inner(on)
        | FullOuter(on)
        | Left(on)
        | LeftOuter(on)
        | Right(on)
        | RightOuter(on) => Some(*on == JoinConstraint::Natural),
        _ => None,
    };
    let nests = |pair: &[Join]| [&pair[0], &pair[1]].map(is_natural) == [Some(true), Some(false)];
    let Some(at) = chain.joins.windows(2).position(nests) else { return };
    let (joins, right) = (chain.joins.split_off(at + 1), &mut chain.joins[at].relation);
    let table_with_joins = Box::new(TableWithJoins { relation: right.clone(), joins });
    *right = TableFactor::NestedJoin { table_with_joins, alias: None };
}
