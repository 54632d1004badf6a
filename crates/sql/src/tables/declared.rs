//! What a column's declaration says beyond its Arrow type, and how `CREATE TABLE AS` inherits that.
//!
//! As in PostgreSQL, a column that is only copied keeps its length or its scale, and so does a cast.
//! One that is computed has neither.

use arrow::datatypes::{DataType, Field};
use datafusion::common::{Column, NullEquality};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Case, Expr, ExprSchemable, LogicalPlan, TableScan};
use datafusion::sql::sqlparser::ast::{self, ArrayElemTypeDef, ExactNumberInfo};
use itertools::Itertools;
use pivotwell_catalog::{Layout, Rounding};
use pivotwell_dialect::{
    FIT_DIGITS, PROVISIONAL, PROVISIONAL_NUMERIC, SCHEMA, SHARED_KEYS, TO_CHARACTER, TO_VARYING,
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

/// Where the columns of a query can come from.
struct Context<'a> {
    layouts: &'a Layouts<'a>,
    /// The nearest rows that an outer reference can mean, with their own context.
    enclosing: Option<(Vec<&'a LogicalPlan>, &'a Context<'a>)>,
}

impl<'a> Context<'a> {
    fn within(&'a self, rows: Vec<&'a LogicalPlan>) -> Self {
        Self { layouts: self.layouts, enclosing: Some((rows, self)) }
    }

    fn find(&self, column: &Column, inputs: &[&LogicalPlan]) -> Option<Declared> {
        inputs.iter().find_map(|input| {
            Some(Declared::by_column(input, input.schema().maybe_index_of_column(column)?, self))
        })
    }

    fn find_outer(&self, column: &Column) -> Option<Declared> {
        let (rows, outer) = self.enclosing.as_ref()?;
        outer.find(column, rows).or_else(|| outer.find_outer(column))
    }
}

impl Declared {
    const COMPUTED: Self =
        Self { length: None, is_padded: false, is_varying: false, rounding: Rounding::Never };

    pub fn as_type(written: &ast::DataType) -> Self {
        use ast::DataType::{
            Array, Char, CharVarying, Character, CharacterVarying, Dec, Decimal, Interval, Numeric,
            Time, Varchar,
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
        let is_varying = match written {
            Array(ArrayElemTypeDef::SquareBracket(item, _)) => Self::as_type(item).is_varying,
            _ => matches!(written, Varchar(_) | CharVarying(_) | CharacterVarying(_)),
        };
        Self { length: constraints::length(written), is_padded, is_varying, rounding }
    }

    /// The field, with what queries need to know of it.
    pub fn mark(&self, field: Field) -> Field {
        match self.length.filter(|_| self.is_padded) {
            Some(width) => padded(field, width),
            None if self.is_varying => varying(field, Some(self.length.unwrap_or(0))),
            None => field,
        }
    }

    /// Of the column at this position of a plan as written.
    pub fn by_query(plan: &LogicalPlan, at: usize, layouts: &Layouts) -> Self {
        Self::by_column(plan, at, &Context { layouts, enclosing: None })
    }

    #[recursive::recursive]
    fn by_column(plan: &LogicalPlan, at: usize, context: &Context) -> Self {
        let column = || Expr::Column(Column::from(plan.schema().qualified_field(at)));
        let value = match plan {
            LogicalPlan::TableScan(scan) => return Self::by_table(scan, at, context.layouts),
            LogicalPlan::Values(node) => {
                return Self::by_choice(node.values.iter().map(|row| &row[at]), plan, context);
            }
            _ if meet_by_position(plan) => {
                let inputs = plan.inputs();
                let each = inputs
                    .iter()
                    .map(|it| (it.schema().field(at), Self::by_column(it, at, context)));
                return common(each.map(|(field, own)| (Some(field.data_type().clone()), own)));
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
                if let Some(keys) =
                    join.filter.as_ref().and_then(|it| shared_keys(it, &column())) =>
            {
                return Self::by_choice(keys, plan, context);
            }
            LogicalPlan::Join(join)
                if let Some(at) = at.checked_sub(join.left.schema().fields().len())
                    && at < join.right.schema().fields().len() =>
            {
                return Self::by_column(&join.right, at, &context.within(vec![&join.left]));
            }
            _ => column(),
        };
        Self::by_value(&value, plan, context)
    }

    /// Of an expression of this node.
    #[recursive::recursive]
    fn by_value(value: &Expr, node: &LogicalPlan, context: &Context) -> Self {
        let may_round =
            |it| type_in(node, it).is_some_and(|it| it.is_decimal() || it.is_temporal());
        let own = match value {
            Expr::Column(column) => context.find(column, &node.inputs()),
            Expr::OuterReferenceColumn(_, column) => context.find_outer(column),
            Expr::ScalarSubquery(query) => {
                Some(Self::by_column(&query.subquery, 0, &context.within(node.inputs())))
            }
            Expr::Case(Case { when_then_expr, else_expr, .. }) => {
                let results = when_then_expr.iter().map(|(_, result)| &**result);
                let otherwise = else_expr.as_deref().cloned().unwrap_or_default();
                Some(Self::by_choice([&otherwise].into_iter().chain(results), node, context))
            }
            Expr::ScalarFunction(call) if let Some(first) = call.args.first() => {
                Some(match call.name() {
                    _ if call.func == *PROVISIONAL => Self::by_value(first, node, context),
                    "coalesce" | "greatest" | "least" => Self::by_choice(&call.args, node, context),
                    "nullif" if may_round(first) => Self::by_value(first, node, context),
                    "make_array" => Self::by_choice(&call.args, node, context).of_items(),
                    "array_item" | "array_part" => Self::by_value(first, node, context).of_items(),
                    _ => Self::by_cast(value),
                })
            }
            _ => Some(Self::by_cast(value)),
        };
        own.unwrap_or(Self::COMPUTED)
    }

    /// What all of these values agree on.
    fn by_choice<'e>(
        values: impl IntoIterator<Item = &'e Expr>,
        node: &LogicalPlan,
        context: &Context,
    ) -> Self {
        common(values.into_iter().map(|it| (type_in(node, it), Self::by_value(it, node, context))))
    }

    /// An array and its items share only what their types tell.
    fn of_items(self) -> Self {
        if self == Self::default() {
            self
        } else {
            Self { is_varying: self.is_varying, ..Self::COMPUTED }
        }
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

fn type_in(node: &LogicalPlan, value: &Expr) -> Option<DataType> {
    value.get_type(&pivotwell_dialect::input_schema(node).ok()?).ok()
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

/// The two keys that `USING` makes one column of, if this is one of them.
#[recursive::recursive]
fn shared_keys<'e>(condition: &'e Expr, column: &Expr) -> Option<[&'e Expr; 2]> {
    match condition {
        Expr::BinaryExpr(both) => {
            shared_keys(&both.left, column).or_else(|| shared_keys(&both.right, column))
        }
        Expr::Alias(marked)
            if marked.name == SHARED_KEYS
                && let Expr::BinaryExpr(keys) = &*marked.expr =>
        {
            Some([&*keys.left, &*keys.right]).filter(|keys| keys.contains(&column))
        }
        _ => None,
    }
}

/// Of values that meet, each with its type. It is a `varchar` if the first that has a type is.
fn common(parts: impl Iterator<Item = (Option<DataType>, Declared)>) -> Declared {
    let parts = parts.collect_vec();
    let first = parts.iter().find(|(own, _)| !matches!(own, Some(DataType::Null | DataType::Utf8)));
    let is_varying = first.is_some_and(|(_, own)| own.is_varying);
    parts.iter().all_equal_value().map_or(Declared { is_varying, ..Declared::COMPUTED }, |it| it.1)
}

/// A negative scale is stored as 0.
fn rounding(declared: DataType) -> Rounding {
    match declared {
        DataType::Decimal128(_, scale @ ..0) => Rounding::To(scale),
        _ => Rounding::ByType,
    }
}
