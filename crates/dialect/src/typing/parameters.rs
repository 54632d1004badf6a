//! The type that each placeholder's place calls for, as PostgreSQL infers it.
//!
//! It is found while the plan is typed, so that a placeholder meets the final type of its neighbours.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator};
use pivotwell_visit::TreeNode;

use super::expr::is_comparison;
use super::implicit::{is_quoted, is_untyped};
use super::text_types::type_of;
use super::type_of_constant;
use super::unify::common_type;
use crate::functions::{
    MULTIPLY, ROW, TEXT, TO_CHARACTER, is_bytea, is_fraction, is_number, item_type, plain_numeric,
    provisional_type,
};
use crate::sql_type::{BaseType, SqlType};

/// By the placeholders' names.
#[derive(Default)]
pub struct ParameterTypes {
    /// Those that a rule fixes.
    pub demanded: HashMap<String, DataType>,
    /// Those that merely do, as the type that a function takes a NULL for.
    pub accepted: HashMap<String, DataType>,
    /// Which type of text each is, or its items are, if it turns out to be a text.
    pub text_types: HashMap<String, BaseType>,
    /// The arguments of the call at hand that its function is left to type.
    open_arguments: Vec<String>,
}

impl ParameterTypes {
    /// With the types that a plan as written has.
    pub(super) fn provisional(mut self) -> Self {
        for own in self.demanded.values_mut().chain(self.accepted.values_mut()) {
            *own = provisional_type(own);
        }
        self
    }

    /// Types the placeholders among the operands of `node`. The other operands are typed already.
    pub(super) fn look_into(&mut self, node: Expr, schema: &DFSchema) -> Expr {
        match &node {
            Expr::Cast(cast) => self.demand([&*cast.expr], cast.field.data_type()),
            Expr::BinaryExpr(pair) => self.operands(&pair.left, pair.op, &pair.right, schema),
            Expr::Between(range) => {
                self.operands(&range.expr, Operator::GtEq, &range.low, schema);
                self.operands(&range.expr, Operator::LtEq, &range.high, schema)
            }
            Expr::InList(test) => {
                if let [only] = &test.list[..] {
                    self.note_compared(&test.expr, only, schema);
                }
                self.unify([&*test.expr].into_iter().chain(&test.list), schema)
            }
            Expr::Like(test) => self.note_text([&*test.expr, &*test.pattern], BaseType::Text),
            Expr::Not(operand)
            | Expr::IsTrue(operand)
            | Expr::IsFalse(operand)
            | Expr::IsUnknown(operand)
            | Expr::IsNotTrue(operand)
            | Expr::IsNotFalse(operand)
            | Expr::IsNotUnknown(operand) => self.demand([&**operand], &DataType::Boolean),
            Expr::Case(case) => {
                let tests = case.when_then_expr.iter().map(|(test, _)| &**test);
                match case.expr.as_deref() {
                    Some(operand) => {
                        tests.clone().for_each(|test| self.note_compared(operand, test, schema));
                        self.unify(tests.chain([operand]), schema)
                    }
                    None => self.demand(tests, &DataType::Boolean),
                }
                let results = case.when_then_expr.iter().map(|(_, result)| &**result);
                self.unify(case.else_expr.as_deref().into_iter().chain(results), schema)
            }
            Expr::ScalarFunction(call) => self.arguments(call, schema),
            Expr::AggregateFunction(call) => self.leave_open(&call.params.args),
            Expr::WindowFunction(call) => {
                if let ("lag" | "lead", [value, _, default]) =
                    (call.fun.name(), &call.params.args[..])
                {
                    self.unify([value, default], schema)
                }
            }
            _ => {}
        }
        let typed = node.map_children(|operand| Ok(Transformed::yes(self.with_type(operand))));
        typed.map(|it| it.data).unwrap_or_default()
    }

    fn arguments(&mut self, call: &ScalarFunction, schema: &DFSchema) {
        if call.func == *TO_CHARACTER {
            self.note_text(call.args.first(), BaseType::Char);
            self.demand(call.args.first(), &TEXT);
        }
        if let ("nullif", [left, right]) = (call.name(), &call.args[..]) {
            self.note_compared(left, right, schema);
        }
        match (call.name(), &call.args[..]) {
            (_, [left, right]) if call.func == *MULTIPLY => {
                self.operands(left, Operator::Multiply, right, schema)
            }
            ("coalesce" | "greatest" | "least" | "nullif" | "make_array" | "array_concat", all) => {
                self.unify(all, schema)
            }
            ("generate_series", all) => {
                let known = common(all.iter().filter_map(|it| self.known_type(it, schema)));
                match known {
                    Some(DataType::Null) => self.demand(all, &DataType::Int32),
                    Some(number) if is_number(&number) => self.demand(all, &number),
                    _ => {}
                }
            }
            ("array_append", [list, item]) | ("array_prepend", [item, list]) => {
                match (self.known_type(list, schema), self.known_type(item, schema)) {
                    (Some(DataType::List(of)), _) => self.demand([item], of.data_type()),
                    (_, own) => {
                        self.demand([list], &DataType::new_list(own.unwrap_or(TEXT), true));
                    }
                }
            }
            (
                "any_item" | "item_position" | "item_positions" | "replace_items",
                [list, items @ ..],
            ) if let Some(DataType::List(of)) = self.known_type(list, schema)
                && is_fraction(of.data_type()) =>
            {
                let count = if call.name() == "replace_items" { 2 } else { 1 };
                self.demand(items.iter().take(count), of.data_type());
                self.leave_open(&call.args)
            }
            ("sha224" | "sha256" | "sha384" | "sha512", all) => self.demand(all, &DataType::Binary),
            ("json_path", [_, path]) => self.demand([path], &DataType::new_list(TEXT, true)),
            ("round" | "trunc", [value, _]) => self.demand([value], &plain_numeric()),
            ("width_bucket", [all @ .., _]) | ("gcd" | "lcm" | "power", all)
                if all
                    .iter()
                    .filter_map(|it| self.known_type(it, schema))
                    .any(|it| is_fraction(&it)) =>
            {
                self.demand(all, &plain_numeric());
                self.leave_open(&call.args)
            }
            ("log", both @ [_, _])
                if !both
                    .iter()
                    .filter_map(|it| self.known_type(it, schema))
                    .any(|it| it.is_floating()) =>
            {
                self.demand(both, &plain_numeric())
            }
            (name, all) if name == "div" || name.starts_with("numeric_") => {
                self.demand(all, &plain_numeric())
            }
            // It reads the text of a timestamp too.
            ("time_to_timestamp", [seconds]) => self.accept([seconds], &DataType::Float64),
            (name, all) => {
                // A row and the dialect's own markers hand a value on in whatever type it has.
                if call.func != *ROW && !name.starts_with("__") {
                    self.note_arguments(&all.iter().collect::<Vec<_>>(), schema);
                }
                self.leave_open(all)
            }
        }
    }

    fn leave_open(&mut self, arguments: &[Expr]) {
        self.open_arguments = arguments.iter().filter_map(name_of).map(String::from).collect();
    }

    /// Notes what the remaining placeholders meet, now that their node is typed.
    pub(super) fn look_back_at(&mut self, typed: &Expr) {
        if let Expr::InSubquery(test) = typed
            && let Some(column) = test.subquery.subquery.schema().fields().first()
        {
            match &*test.expr {
                Expr::ScalarFunction(row) if row.func == *ROW => {
                    let rows = test.subquery.subquery.inputs();
                    let columns = rows.iter().flat_map(|it| it.schema().fields());
                    (row.args.iter().zip(columns))
                        .for_each(|(item, column)| self.look_up(item, column))
                }
                value => self.look_up(value, column),
            }
        }
        if let Expr::SetComparison(test) = typed
            && let Some(column) = test.subquery.subquery.schema().fields().first()
            && column.data_type().is_string()
        {
            self.look_up(&test.expr, column);
        }
        let _ = typed.apply(|part| {
            if let Expr::Cast(cast) = part
                && let Some(name) = name_of(&cast.expr)
            {
                self.accepted.entry(name.into()).or_insert_with(|| cast.field.data_type().clone());
            }
            Ok(TreeNodeRecursion::Continue)
        });
        // Where a function takes one of these, the planner refuses a quoted constant.
        for name in std::mem::take(&mut self.open_arguments) {
            let taken = self.accepted.get(&name);
            if let Some(taken) = taken.filter(|it| it.is_numeric() || **it == DataType::Boolean) {
                self.demanded.entry(name).or_insert_with(|| taken.clone());
            }
        }
    }

    /// Types the placeholders that are whole expressions of `node`, or whole columns of its inputs.
    pub(super) fn look_over(&mut self, node: &LogicalPlan) {
        match node {
            LogicalPlan::Filter(filter) => self.demand([&filter.predicate], &DataType::Boolean),
            LogicalPlan::Join(join) => self.demand(&join.filter, &DataType::Boolean),
            LogicalPlan::Limit(limit) => {
                self.demand(limit.skip.iter().chain(&limit.fetch).map(|it| &**it), &DataType::Int64)
            }
            LogicalPlan::Union(union) => self.unify_columns(&union.inputs),
            LogicalPlan::Values(list) => {
                for at in 0..list.schema.fields().len() {
                    let cells = list.values.iter().map(|row| row[at].clone());
                    let (open, others): (Vec<_>, Vec<_>) =
                        cells.partition(|it| name_of(it).is_some());
                    let known = others.into_iter().filter(|it| !open.is_empty() && !is_quoted(it));
                    let common = common(known.filter_map(|it| type_of_constant(it).ok()));
                    common.inspect(|common| self.demand(&open, common));
                }
            }
            _ => {}
        }
    }

    /// Of the inputs of a set operation.
    pub(super) fn unify_columns(&mut self, inputs: &[Arc<LogicalPlan>]) {
        for at in 0..inputs.iter().map(|it| it.schema().fields().len()).min().unwrap_or(0) {
            let types = inputs.iter().map(|it| it.schema().field(at).data_type());
            let known = types.filter(|it| **it != DataType::Utf8).cloned();
            let items = inputs.iter().filter_map(|input| match &**input {
                LogicalPlan::Projection(list) => list.expr.get(at),
                _ => None,
            });
            common(known).inspect(|common| self.demand(items, common));
        }
    }

    fn operands(&mut self, left: &Expr, op: Operator, right: &Expr, schema: &DFSchema) {
        use {DataType::*, Operator::*};
        if op.is_logic_operator() {
            return self.demand([left, right], &Boolean);
        }
        if is_comparison(op) {
            self.note_compared(left, right, schema);
        } else {
            self.note_arguments(&[left, right], schema);
        }
        let Some(other) = self.known_type(left, schema).or(self.known_type(right, schema)) else {
            if is_comparison(op) {
                self.accept([left, right], &Utf8);
            }
            return;
        };
        // A column of whole constants is compared with a `bigint`, which finds the same rows.
        let is_wide = |one: &Expr, other: &Expr| {
            matches!((one, other), (Expr::Placeholder(it), Expr::Column(_))
                if it.field.as_ref().is_some_and(|guess| *guess.data_type() == Int64))
        };
        let wanted = match (op, &other) {
            (Eq, Int32) if is_wide(left, right) || is_wide(right, left) => Int64,
            (Multiply | Divide, Interval(_) | Duration(_)) => Float64,
            (Plus, Date32) => return,
            (BitwiseShiftLeft | BitwiseShiftRight, _) if name_of(right).is_some() => Int32,
            (StringConcat, it) if is_bytea(it) => other,
            (StringConcat, _) => Utf8,
            _ if is_comparison(op) || op.is_numerical_operators() || other.is_integer() => other,
            _ => return,
        };
        self.demand([left, right], &wanted);
    }

    fn unify<'a>(&mut self, operands: impl IntoIterator<Item = &'a Expr>, schema: &DFSchema) {
        let operands: Vec<_> = operands.into_iter().collect();
        self.note_text(operands.iter().copied(), text_beside(&operands, schema));
        let common = common(operands.iter().filter_map(|it| self.known_type(it, schema)));
        match common {
            Some(DataType::Null) => self.accept(operands, &DataType::Utf8),
            Some(common) => self.demand(operands, &common),
            None => {}
        }
    }

    fn note_compared(&mut self, left: &Expr, right: &Expr, schema: &DFSchema) {
        self.note_text([left, right], compared_as(text_beside(&[left, right], schema)));
    }

    /// Types a value that is looked up in a subquery's column.
    fn look_up(&mut self, value: &Expr, column: &Field) {
        self.note_text([value], compared_as(SqlType::of(column).base));
        self.demand([value], column.data_type());
    }

    /// Functions and operators take `text`, except those of arrays, which take the items' type.
    fn note_arguments(&mut self, arguments: &[&Expr], schema: &DFSchema) {
        let is_array =
            |it: &&Expr| self.known_type(it, schema).is_some_and(|it| item_type(&it).is_some());
        if arguments.iter().any(|it| name_of(it).is_some()) && !arguments.iter().any(is_array) {
            self.note_text(arguments.iter().copied(), BaseType::Text);
        }
    }

    fn note_text<'a>(&mut self, operands: impl IntoIterator<Item = &'a Expr>, own: BaseType) {
        for name in operands.into_iter().filter_map(name_of) {
            self.text_types.entry(name.into()).or_insert(own);
        }
    }

    /// They have this type unless another use says otherwise.
    fn accept<'a>(&mut self, operands: impl IntoIterator<Item = &'a Expr>, usual: &DataType) {
        for name in operands.into_iter().filter_map(name_of) {
            self.accepted.entry(name.into()).or_insert_with(|| usual.clone());
        }
    }

    fn known_type(&self, operand: &Expr, schema: &DFSchema) -> Option<DataType> {
        match name_of(operand) {
            Some(name) => self.demanded.get(name).cloned(),
            None => operand.get_type(schema).ok().filter(|own| !is_untyped(operand, own)),
        }
    }

    fn demand<'a>(&mut self, operands: impl IntoIterator<Item = &'a Expr>, wanted: &DataType) {
        for name in operands.into_iter().filter_map(name_of).filter(|_| !wanted.is_null()) {
            self.demanded.entry(name.into()).or_insert_with(|| wanted.clone());
        }
    }

    /// The planner's own guess gives way, to the type that was found or to that of NULL.
    fn with_type(&mut self, mut operand: Expr) -> Expr {
        if let Expr::Placeholder(it) = &mut operand {
            if let Some(guess) = it.field.take().filter(|guess| !guess.data_type().is_null()) {
                self.accepted.entry(it.id.clone()).or_insert_with(|| guess.data_type().clone());
            }
            let found = self.demanded.get(&it.id);
            it.field = found.map(|found| Arc::new(Field::new("", found.clone(), true)));
        }
        operand
    }
}

/// The type of text that the placeholders among `operands` take from the others.
fn text_beside(operands: &[&Expr], schema: &DFSchema) -> BaseType {
    let has_open = operands.iter().any(|it| name_of(it).is_some());
    let others = operands.iter().filter(|it| has_open && name_of(it).is_none());
    match SqlType::common(others.filter_map(|it| type_of(it, schema).ok())).base {
        BaseType::Unknown => BaseType::Text,
        own => own,
    }
}

/// A `varchar` has no operators of its own, so it is compared as `text`.
fn compared_as(own: BaseType) -> BaseType {
    if own == BaseType::Varchar { BaseType::Text } else { own }
}

fn common(mut types: impl Iterator<Item = DataType>) -> Option<DataType> {
    types.try_fold(DataType::Null, |one, other| common_type(&one, &other))
}

fn name_of(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Placeholder(placeholder) => Some(&placeholder.id),
        Expr::Alias(alias) => name_of(&alias.expr),
        _ => None,
    }
}
