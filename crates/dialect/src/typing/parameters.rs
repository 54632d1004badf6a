//! The type that each placeholder's place calls for, as PostgreSQL infers it.
//!
//! It is found while the plan is typed, so that a placeholder meets the final type of its neighbours.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator};
use pivotwell_visit::TreeNode;

use super::expr::is_comparison;
use super::implicit::{is_quoted, is_untyped};
use super::text_lists::reads_column;
use super::text_types::{base_of, type_of};
use super::unify::common_type;
use super::{sets, type_of_constant};
use crate::functions::time::{INTERVAL, Overload, is_overloaded};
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
    /// Which type of text each is, or its items are, if it turns out to be a text. One for each place
    /// that it has in the plan.
    pub text_types: HashMap<String, Vec<BaseType>>,
    /// Whether the whole plan could be typed.
    pub is_complete: bool,
    /// Whether any value may be a `char(n)`, a `name` or a `"char"`. Otherwise all texts behave alike.
    pub texts_differ: bool,
    /// Whether any value may be a `char(n)`, other than a column that is only passed on.
    pub reads_char: bool,
    /// The placeholders whose type of text the node at hand has noted.
    noted_texts: HashSet<String>,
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
        self.noted_texts.clear();
        match &node {
            Expr::Cast(cast) => self.demand([&*cast.expr], cast.field.data_type()),
            Expr::BinaryExpr(pair) => self.operands(&pair.left, pair.op, &pair.right, schema),
            Expr::Between(range) => {
                self.operands(&range.expr, Operator::GtEq, &range.low, schema);
                self.operands(&range.expr, Operator::LtEq, &range.high, schema)
            }
            Expr::InList(test) => {
                self.note_list(&test.expr, &test.list, schema);
                let (read, constants): (Vec<_>, Vec<_>) =
                    test.list.iter().partition(|it| reads_column(it));
                if constants.len() > 1 || name_of(&test.expr).is_none() {
                    self.unify([&*test.expr].into_iter().chain(constants.iter().copied()), schema);
                }
                self.unify([&*test.expr].into_iter().chain(constants).chain(read), schema)
            }
            Expr::Like(test) | Expr::SimilarTo(test) => {
                self.accept([&*test.expr, &*test.pattern], &DataType::Utf8);
                self.note_text([&*test.expr, &*test.pattern], BaseType::Text)
            }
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
            Expr::AggregateFunction(call) => {
                self.note_text(&call.params.args, BaseType::Text);
                self.leave_open(&call.params.args)
            }
            Expr::WindowFunction(call) => {
                if let ("lag" | "lead", [value, _, default]) =
                    (call.fun.name(), &call.params.args[..])
                {
                    self.unify([value, default], schema)
                }
                self.note_text(&call.params.args, BaseType::Text)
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
        if let ("any_item", [list, value, _]) = (call.name(), &call.args[..]) {
            self.note_compared(value, list, schema);
            if matches!(list.get_type(schema), Ok(DataType::List(of)) if of.data_type().is_null()) {
                self.accept([value], &TEXT);
            }
        }
        if let ("array_text", [_, texts @ ..]) = (call.name(), &call.args[..]) {
            self.note_text(texts, BaseType::Text);
        }
        match (call.name(), &call.args[..]) {
            (_, [left, right]) if call.func == *MULTIPLY => {
                self.operands(left, Operator::Multiply, right, schema)
            }
            ("array_concat", all) if all.iter().all(|it| self.known_type(it, schema).is_none()) => {
                self.demand(all, &DataType::new_list(TEXT, true))
            }
            ("coalesce" | "greatest" | "least" | "nullif" | "make_array" | "array_concat", all) => {
                self.unify(all, schema)
            }
            ("generate_series", [first, last, step])
                if let Some(bound) = self.bound_of_times([first, last, step], schema) =>
            {
                self.demand([first, last], &bound);
                self.demand([step], &INTERVAL)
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
                self.note_text([list, item], text_beside(&[list, item], schema));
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
            ("any_item", [list, value, _])
                if let Some(DataType::List(of)) = self.known_type(list, schema)
                    && !of.data_type().is_nested() =>
            {
                self.accept([value], of.data_type());
                self.leave_open(&call.args)
            }
            ("json_member", [_, key]) => {
                self.note_text([key], BaseType::Text);
                self.accept([key], &DataType::Utf8)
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

    /// The type of a series' bounds, if it is of times.
    fn bound_of_times(&self, arguments: [&Expr; 3], schema: &DFSchema) -> Option<DataType> {
        let types = arguments.map(|it| self.known_type(it, schema).unwrap_or(DataType::Null));
        let overload = Overload::find("time_generate_series", &types).ok()?;
        types.iter().any(DataType::is_temporal).then(|| overload.parameter(0, &DataType::Null))
    }

    fn leave_open(&mut self, arguments: &[Expr]) {
        self.open_arguments = arguments.iter().filter_map(name_of).map(String::from).collect();
    }

    /// Notes what the remaining placeholders meet, now that their node is typed.
    pub(super) fn look_back_at(&mut self, typed: &Expr, schema: &DFSchema) {
        let base = base_of(typed, schema);
        if !matches!(typed, Expr::Column(_) | Expr::Alias(_)) {
            self.reads_char |= base == BaseType::Char || reads_char_column(typed, schema);
        }
        self.texts_differ |= matches!(base, BaseType::Char | BaseType::Name | BaseType::Byte);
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
        {
            self.look_up(&test.expr, column);
        }
        if let Expr::ScalarFunction(call) = typed
            && is_overloaded(&call.func)
        {
            for argument in &call.args {
                if let Expr::Cast(cast) = argument
                    && cast.field.data_type().is_temporal()
                {
                    self.demand([&*cast.expr], cast.field.data_type());
                }
            }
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
        self.noted_texts.clear();
        match node {
            LogicalPlan::Filter(filter) => self.demand([&filter.predicate], &DataType::Boolean),
            LogicalPlan::Join(join) => {
                self.reads_char |= join.on.iter().any(|(left, right)| {
                    reads_char_column(left, join.left.schema())
                        || reads_char_column(right, join.right.schema())
                });
                self.demand(&join.filter, &DataType::Boolean)
            }
            LogicalPlan::Limit(limit) => {
                self.demand(limit.skip.iter().chain(&limit.fetch).map(|it| &**it), &DataType::Int64)
            }
            LogicalPlan::Sort(_) | LogicalPlan::Aggregate(_) | LogicalPlan::Distinct(_) => {
                self.note_text(&node.expressions(), BaseType::Text)
            }
            LogicalPlan::Union(union) => self.unify_columns(&union.inputs),
            LogicalPlan::Values(list) => {
                for at in 0..list.schema.fields().len() {
                    let cells = list.values.iter().map(|row| row[at].clone());
                    let (open, others): (Vec<_>, Vec<_>) =
                        cells.partition(|it| name_of(it).is_some());
                    let all: Vec<_> = open.iter().chain(&others).collect();
                    self.note_text(&open, text_beside(&all, &DFSchema::empty()));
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
            self.reads_char |= inputs.iter().any(|it| is_char(it.schema().field(at)));
            let types = inputs.iter().map(|it| it.schema().field(at).data_type());
            let known = types.filter(|it| **it != DataType::Utf8).cloned();
            let items = inputs.iter().filter_map(|input| item_of(input, at));
            if items.clone().any(|it| name_of(it).is_some()) {
                let typed = inputs.iter().filter(|it| item_of(it, at).and_then(name_of).is_none());
                let own = common_text(typed.filter_map(|it| sets::text_type(it, at).ok()));
                self.note_text(items.clone(), own);
            }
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
            if is_comparison(op) || op == StringConcat {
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
        // The operand of `BETWEEN` or `IN` keeps the type that its first comparison gave it.
        let own = self.text_noted(left).unwrap_or_else(|| text_beside(&[left, right], schema));
        self.note_text([left, right], compared_as(own));
    }

    /// The type of text that the node at hand has given to a placeholder.
    fn text_noted(&self, operand: &Expr) -> Option<BaseType> {
        let name = name_of(operand).filter(|it| self.noted_texts.contains(*it))?;
        self.text_types.get(name)?.last().copied()
    }

    /// In PostgreSQL, the items of `IN` that read no column meet the `value` in one type, if there are several.
    /// Each other item is then compared with it.
    fn note_list(&mut self, value: &Expr, items: &[Expr], schema: &DFSchema) {
        let constants: Vec<_> = items.iter().filter(|it| !reads_column(it)).collect();
        if constants.len() > 1 {
            let all: Vec<_> = [value].into_iter().chain(constants).collect();
            let common = text_beside(&all, schema);
            self.note_text([value], compared_as(common));
            self.note_text(all, common);
        }
        items.iter().for_each(|item| self.note_compared(value, item, schema));
    }

    /// Types a value that is looked up in a subquery's column.
    fn look_up(&mut self, value: &Expr, column: &Field) {
        self.reads_char |= is_char(column);
        self.note_text([value], compared_as(SqlType::of(column).base));
        self.demand([value], column.data_type());
    }

    /// Functions and operators take `text`, except those of arrays, which take the items' type.
    fn note_arguments(&mut self, arguments: &[&Expr], schema: &DFSchema) {
        let is_array =
            |it: &&Expr| self.known_type(it, schema).is_some_and(|it| item_type(&it).is_some());
        if arguments.iter().any(|it| name_of(it).is_some()) {
            let has_array = arguments.iter().any(is_array);
            let own = if has_array { text_beside(arguments, schema) } else { BaseType::Text };
            self.note_text(arguments.iter().copied(), own);
        }
    }

    fn note_text<'a>(&mut self, operands: impl IntoIterator<Item = &'a Expr>, own: BaseType) {
        for name in operands.into_iter().filter_map(name_of) {
            if self.noted_texts.insert(name.into()) {
                self.text_types.entry(name.into()).or_default().push(own);
            }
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
        let text_type = self.text_noted(&operand).filter(|it| *it != BaseType::Text);
        if let Expr::Placeholder(it) = &mut operand {
            if let Some(guess) = it.field.take().filter(|guess| !guess.data_type().is_null()) {
                self.accepted.entry(it.id.clone()).or_insert_with(|| guess.data_type().clone());
            }
            let found = self.demanded.get(&it.id).map(|found| Field::new("", found.clone(), true));
            it.field = found.map(|field| match text_type {
                Some(own) => Arc::new(SqlType::from(own).mark(field)),
                None => Arc::new(field),
            });
        }
        operand
    }
}

/// The type of text that the placeholders among `operands` take from the others.
fn text_beside(operands: &[&Expr], schema: &DFSchema) -> BaseType {
    let has_open = operands.iter().any(|it| name_of(it).is_some());
    let others = operands.iter().filter(|it| has_open && name_of(it).is_none());
    common_text(others.filter_map(|it| type_of(it, schema).ok()))
}

fn is_char(column: &Field) -> bool {
    SqlType::of(column).base == BaseType::Char
}

fn reads_char_column(expr: &Expr, schema: &DFSchema) -> bool {
    expr.column_refs().into_iter().any(|it| base_of(&it.clone().into(), schema) == BaseType::Char)
}

fn item_of(select: &LogicalPlan, at: usize) -> Option<&Expr> {
    sets::select_list(select)?.expr.get(at)
}

fn common_text(types: impl Iterator<Item = SqlType>) -> BaseType {
    match SqlType::common(types).base {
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
