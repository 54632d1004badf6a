//! What a column's declaration says beyond its Arrow type, and how `CREATE TABLE AS` inherits that.
//!
//! As in PostgreSQL, a column that is only copied keeps its length or its scale, and so does a cast.
//! One that is computed has neither.

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, NullEquality};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Case, Expr, ExprSchemable, LogicalPlan, TableScan};
use datafusion::sql::sqlparser::ast::{self, ExactNumberInfo};
use itertools::Itertools;
use pivotwell_catalog::{Layout, Rounding};
use pivotwell_dialect::{
    FIT_DIGITS, PROVISIONAL, PROVISIONAL_NUMERIC, SCHEMA, TO_CHARACTER, TO_VARYING, UNLIKE_KEYS,
    beyond_decimals, holds_plain_numeric, is_varying, padded, padded_width, varying,
};

use super::constraints;

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Declared {
    /// The `n` of `varchar(n)` or `char(n)`.
    pub length: Option<u32>,
    pub is_padded: bool,
    pub is_varying: bool,
    pub rounding: Rounding,
}

/// The layout of the stored table with this name, and the names of its columns.
pub type Layouts<'a> = dyn Fn(&str) -> Option<(Layout, Vec<String>)> + 'a;

impl Declared {
    const COMPUTED: Self =
        Self { length: None, is_padded: false, is_varying: false, rounding: Rounding::Never };

    pub fn as_type(written: &ast::DataType) -> Self {
        use ast::DataType::{
            Char, CharVarying, Character, CharacterVarying, Dec, Decimal, Interval, Numeric, Time,
            Varchar,
        };
        let rounding = match written {
            _ if let Some((precision, scale)) = beyond_decimals(written) => {
                Rounding::Within { precision, scale }
            }
            Numeric(ExactNumberInfo::PrecisionAndScale(digits, scale))
            | Decimal(ExactNumberInfo::PrecisionAndScale(digits, scale))
            | Dec(ExactNumberInfo::PrecisionAndScale(digits, scale)) => {
                rounding(DataType::Decimal128(*digits as u8, *scale as i8))
            }
            Numeric(ExactNumberInfo::None)
            | Decimal(ExactNumberInfo::None)
            | Dec(ExactNumberInfo::None) => Rounding::Never,
            Time(Some(decimals), _) | Interval { precision: Some(decimals), .. } => {
                Rounding::To(*decimals.min(&6) as i8)
            }
            _ => Rounding::ByType,
        };
        let is_padded = matches!(written, Char(_) | Character(_));
        let is_varying = matches!(written, Varchar(_) | CharVarying(_) | CharacterVarying(_));
        Self { length: constraints::length(written), is_padded, is_varying, rounding }
    }

    /// The field, with what queries need to know of it.
    pub fn mark(&self, field: Field) -> Field {
        match self.length.filter(|_| self.is_padded) {
            Some(width) => padded(field, width),
            None if self.is_varying => varying(field),
            None => field,
        }
    }

    /// Of the column at this position of a plan as written.
    #[recursive::recursive]
    pub fn by_query(plan: &LogicalPlan, at: usize, layouts: &Layouts) -> Self {
        let column = || Expr::Column(Column::from(plan.schema().qualified_field(at)));
        let value = match plan {
            LogicalPlan::TableScan(scan) => return Self::by_table(scan, at, layouts),
            LogicalPlan::Values(node) => {
                return agreed(node.values.iter().map(|row| Self::by_cast(&row[at])));
            }
            _ if meet_by_position(plan) => {
                let inputs = plan.inputs();
                let each = inputs
                    .iter()
                    .map(|it| (it.schema().field(at), Self::by_query(it, at, layouts)));
                let same =
                    each.map(|(field, own)| (field.data_type().clone(), own)).all_equal_value();
                return same.map_or(Self::COMPUTED, |(_, own)| own);
            }
            LogicalPlan::Projection(node) => node.expr[at].clone().unalias(),
            LogicalPlan::Aggregate(node) => {
                let keys = grouping_set_to_exprlist(&node.group_expr).unwrap_or_default();
                let Some(&key) = keys.get(at) else { return Self::COMPUTED };
                key.clone()
            }
            LogicalPlan::RecursiveQuery(_) => return Self::COMPUTED,
            LogicalPlan::Unnest(node)
                if node.list_type_columns.iter().any(|it| it.0 == node.dependency_indices[at]) =>
            {
                return Self::COMPUTED;
            }
            LogicalPlan::Join(join)
                if join.filter.as_ref().is_some_and(|it| is_shared_by_unlike(it, &column())) =>
            {
                return Self::COMPUTED;
            }
            _ => column(),
        };
        Self::by_value(&value, plan, layouts)
    }

    /// Of an expression of this node. A choice has what all of its values agree on.
    #[recursive::recursive]
    fn by_value(value: &Expr, node: &LogicalPlan, layouts: &Layouts) -> Self {
        let choices = match value {
            Expr::Column(column) => {
                let mut inputs = node.inputs().into_iter();
                let source =
                    inputs.find_map(|it| Some((it, it.schema().maybe_index_of_column(column)?)));
                return source
                    .map_or(Self::COMPUTED, |(input, at)| Self::by_query(input, at, layouts));
            }
            Expr::ScalarFunction(call) if call.func == *PROVISIONAL => {
                return Self::by_value(&call.args[0], node, layouts);
            }
            Expr::ScalarSubquery(query) => return Self::by_query(&query.subquery, 0, layouts),
            Expr::ScalarFunction(call)
                if matches!(call.name(), "coalesce" | "greatest" | "least") =>
            {
                call.args.iter().collect()
            }
            Expr::Case(Case { when_then_expr, else_expr: Some(otherwise), .. }) => when_then_expr
                .iter()
                .map(|(_, result)| &**result)
                .chain([&**otherwise])
                .collect_vec(),
            _ => return Self::by_cast(value),
        };
        let input = pivotwell_dialect::input_schema(node).ok();
        let each = choices.into_iter().map(|it| {
            (
                input.as_ref().and_then(|input| it.get_type(input).ok()),
                Self::by_value(it, node, layouts),
            )
        });
        each.into_iter().all_equal_value().map_or(Self::COMPUTED, |(_, own)| own)
    }

    fn by_cast(value: &Expr) -> Self {
        match value {
            Expr::Cast(cast) if holds_plain_numeric(cast.field.data_type()) => Self::COMPUTED,
            Expr::Cast(cast) => {
                Self { rounding: rounding(cast.field.data_type().clone()), ..Self::default() }
            }
            Expr::ScalarFunction(call)
                if call.func == *TO_CHARACTER || call.func == *TO_VARYING =>
            {
                let length =
                    call.args.last().and_then(|it| it.as_literal()?.to_string().parse().ok());
                let length = length.filter(|it| *it > 0);
                let is_padded = call.func == *TO_CHARACTER;
                Self { length, is_padded, is_varying: !is_padded, ..Self::default() }
            }
            Expr::ScalarFunction(call) if call.func == *FIT_DIGITS => {
                let number = |at: usize| call.args.get(at)?.as_literal()?.to_string().parse().ok();
                let within = |(precision, scale)| Rounding::Within { precision, scale };
                Self {
                    rounding: number(1).zip(number(2)).map_or(Rounding::Never, within),
                    ..Self::COMPUTED
                }
            }
            Expr::ScalarFunction(call) if call.name() == "time_round" => {
                let decimals =
                    call.args.last().and_then(|it| it.as_literal()?.to_string().parse().ok());
                Self {
                    rounding: decimals.map_or(Rounding::ByType, Rounding::To),
                    ..Self::default()
                }
            }
            _ => Self::COMPUTED,
        }
    }

    fn by_table(scan: &TableScan, at: usize, layouts: &Layouts) -> Self {
        let field = scan.projected_schema.field(at);
        let is_public = scan.table_name.schema().is_none_or(|schema| schema == SCHEMA);
        let stored = layouts(scan.table_name.table()).filter(|_| is_public);
        let declared = stored.and_then(|(layout, names)| {
            let at = names.iter().position(|name| name == field.name())?;
            let length = layout.constraints.lengths.get(at).copied().flatten();
            let rounding =
                layout.constraints.conversions.roundings.get(at).copied().unwrap_or_default();
            let is_plain = holds_plain_numeric(field.data_type()) && rounding == Rounding::ByType;
            let rounding = if is_plain { Rounding::Never } else { rounding };
            let (is_padded, is_varying) = (padded_width(field).is_some(), is_varying(field));
            Some(Self { length, is_padded, is_varying, rounding })
        });
        // A file has that type for a plain `numeric`.
        let is_plain = *field.data_type() == PROVISIONAL_NUMERIC;
        declared.unwrap_or(if is_plain { Self::COMPUTED } else { Self::default() })
    }
}

/// Whether each column has the type of the same column of all inputs.
fn meet_by_position(plan: &LogicalPlan) -> bool {
    match plan {
        // It is an `INTERSECT` or an `EXCEPT`.
        LogicalPlan::Join(join) => join.null_equality == NullEquality::NullEqualsNull,
        LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Subquery(_) => true,
        _ => false,
    }
}

/// Whether `USING` makes one column of this and of a number of another type.
fn is_shared_by_unlike(condition: &Expr, column: &Expr) -> bool {
    let search = condition.exists(|part| {
        Ok(matches!(part, Expr::Alias(marked) if marked.name == UNLIKE_KEYS
            && matches!(&*marked.expr, Expr::BinaryExpr(keys) if *keys.left == *column || *keys.right == *column)))
    });
    search.unwrap_or(false)
}

fn agreed(mut parts: impl Iterator<Item = Declared>) -> Declared {
    parts.all_equal_value().unwrap_or(Declared::COMPUTED)
}

/// A negative scale is stored as 0.
fn rounding(declared: DataType) -> Rounding {
    match declared {
        DataType::Decimal128(_, scale @ ..0) => Rounding::To(scale),
        _ => Rounding::ByType,
    }
}
