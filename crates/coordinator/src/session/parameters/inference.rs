//! Finds the types of the parameters that were given none.
//!
//! As in PostgreSQL, the first use that calls for a type decides, in the [`order`] of analysis.
//! The column that an `INSERT` stores it in comes last.
//!
//! Its later uses have that type, and may give it to other parameters. So there can be several rounds.
//! A parameter that turns out to be a text then gets its [`text_type`].

mod order;
mod text_type;

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use arrow::datatypes::{DataType, IntervalUnit};
use datafusion::sql::sqlparser::ast::{
    self, Expr, FunctionArg, FunctionArgExpr, SelectItem, SetExpr, VisitorMut,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use itertools::Itertools;
use pivotwell_dialect::{BaseType, ParameterTypes, SqlType, call};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_visit::{VisitMut, visit_expressions, visit_relations};

use self::text_type::TextInference;
use super::{
    Parameter, Purpose, Value, cast, escape_of, frames, index, parameter, placeholder, plain_type,
    rewrite, sql_type, texts,
};

/// A column that a statement fills: how it is held, and its declared type.
type StoredColumn = (DataType, BaseType);

/// What a statement does with a query's rows.
#[derive(Default)]
pub struct Destination {
    pub columns: Vec<StoredColumn>,
    pub part: Part,
}

/// Which of its statement's parameters a query has.
#[derive(Default)]
pub enum Part {
    #[default]
    Whole,
    /// Those before `ON CONFLICT`. Their types hold for the rest.
    Proposed,
    /// Its select list starts with the values and conditions of actions, which PostgreSQL analyses in the
    /// order of `items`. The rest is `RETURNING`.
    Changes { items: Vec<usize>, returns_last: bool },
}

/// One placeholder in the text.
#[derive(Clone, Default)]
struct Use {
    parameter: usize,
    /// What it is called in the query that is planned.
    name: String,
    /// In `x = ANY($1)`, the elements have the type that `$1` has in `x = $1`.
    is_list: bool,
    /// The type of the column whose whole value it is.
    stored_as: Option<DataType>,
    /// It is cast on its way to that column.
    is_cast: bool,
    /// Its type, in a place where the planner must see a constant.
    fixed: Option<DataType>,
    /// It is the offset of a `RANGE`, and has been put beside that frame's key.
    is_distance: bool,
    /// Which type of text it is, in a place that the plan no longer shows.
    text_type: Option<BaseType>,
    /// It is a whole select item or window key, and so `text` unless a set operation says otherwise.
    is_item: bool,
    /// It is the operand of `IS NULL`, which calls for no type.
    is_null_test: bool,
    /// See [`order::NumberedUse`].
    waits_for_next: bool,
}

/// Gives each use a name of its own, so that each is typed by itself.
#[derive(Default)]
struct Uses(Vec<Use>);

/// Begins the name of a use until all have one.
const NAMED: char = '#';
const MOST_ROUNDS: usize = 4;

/// Gives each parameter of no type the one that its uses demand, if any. Returns the type to describe
/// each by. The query was `written` with more, if it has parts that are known to yield nothing.
///
/// A query that cannot be planned around its placeholders tells nothing, and may still be right with
/// values.
pub async fn infer<Typing: Future<Output = Result<ParameterTypes>>>(
    query: Box<ast::Query>,
    written: &ast::Query,
    parameters: &mut [Parameter],
    destination: &Destination,
    types_in: impl Fn(Box<ast::Query>) -> Typing,
) -> Result<Vec<Result<DataType>>> {
    let untyped = parameters.iter().positions(|it| it.data_type.is_none()).collect_vec();
    let (mut described, mut are_texts_alike) = (Vec::new(), false);
    for round in 0..MOST_ROUNDS {
        let (query, mut uses) = with_open_uses(query.clone(), parameters, destination)?;
        let repeated = uses.0.iter().map(|it| it.parameter).duplicates().collect_vec();
        let (mut found, _) = uses.types_in(&query, &types_in).await?;
        are_texts_alike = found.as_ref().is_ok_and(|it| !it.texts_differ);
        if found.is_err() && !repeated.is_empty() {
            // A later use may make no sense without the type, as `$1 + interval '1 day'`.
            found = types_in(uses.spelled(without_later_uses(query, &uses))?).await;
            // The others may have lost what they meet.
            let names: HashSet<_> = repeated.iter().map(|at| format!("${}", at + 1)).collect();
            found.iter_mut().for_each(|it| it.demanded.retain(|name, _| names.contains(name)));
        }
        if found.is_err() && round > 0 {
            break;
        }
        let found = found.unwrap_or_default();
        let mut by_parameter = uses.0.into_iter().into_group_map_by(|it| it.parameter);
        let mut casts = first_casts(written);
        let settled = parameters.iter_mut().enumerate().map(|(at, parameter)| {
            let uses = by_parameter.remove(&at).unwrap_or_default();
            settle(parameter, &uses, &found, casts.remove(&at))
        });
        described = settled.collect();
        let has_type = |at: usize| parameters.get(at).is_some_and(|it| it.data_type.is_some());
        if (0..parameters.len()).all(has_type) || !repeated.into_iter().any(has_type) {
            break;
        }
    }
    let is_text = |it: &DataType| SqlType::held_as(it).base == BaseType::Text;
    let text = |at: usize| Some((at, described.get(at)?.clone().ok().filter(is_text)?));
    let texts: HashMap<_, _> = untyped.into_iter().filter_map(text).collect();
    let may_differ = !are_texts_alike || matches!(destination.part, Part::Proposed);
    if may_differ && !texts.is_empty() {
        TextInference { query: &query, written, destination, texts, types_in }
            .settle(parameters)
            .await?;
    }
    Ok(described)
}

/// The query with the parameters bound that have a type, and the uses of the others.
fn with_open_uses(
    mut query: Box<ast::Query>,
    parameters: &[Parameter],
    destination: &Destination,
) -> Result<(Box<ast::Query>, Uses)> {
    frames::bind(&mut query, parameters, Purpose::Typing)?;
    rewrite(&mut query, |expr| {
        if let Some(bound) = parameter(expr, parameters)?.filter(|it| it.data_type.is_some()) {
            let has_no_literal = matches!(bound.value, Value::JustAbove(_));
            *expr = if has_no_literal { bound.as_null().literal()? } else { bound.literal()? };
        }
        Ok(())
    })?;
    let numbered = order::number_uses(&mut query, &destination.part).into_iter().enumerate();
    let uses = numbered.map(|(number, order::NumberedUse { parameter, waits_for_next })| Use {
        parameter,
        name: format!("${}", number + 1),
        waits_for_next,
        ..Use::default()
    });
    let mut uses = Uses(uses.collect());
    uses.note_columns(&query, &destination.columns);
    let _ = query.visit(&mut uses);
    Ok((query, uses))
}

/// The planner drops a `WITH` query that nothing reads, but its uses decide types too. So this reads it.
fn read_unused_with_queries(query: &mut ast::Query) -> Option<()> {
    let with = query.with.as_ref()?;
    let is_use = |it: &Expr| number_of(it).map_or(ControlFlow::Continue(()), ControlFlow::Break);
    visit_expressions(&with.cte_tables, is_use).break_value()?;
    // Each `WITH` query has a name of its own by now.
    let mut unused = with.cte_tables.iter().map(|it| it.alias.name.to_string()).collect_vec();
    let _ = visit_relations(query, |read| {
        unused.retain(|name| *name != read.to_string());
        ControlFlow::<()>::Continue(())
    });
    unused.first()?;
    let tests = unused.iter().map(|name| format!("EXISTS (SELECT 1 FROM {name})")).join(" AND ");
    let sql = format!("SELECT * FROM (SELECT 1) AS body WHERE {tests}");
    let mut outer = Parser::new(&GenericDialect).try_with_sql(&sql).ok()?.parse_query().ok()?;
    let SetExpr::Select(select) = &mut *outer.body else { return None };
    let ast::TableFactor::Derived { subquery, .. } = &mut select.from[0].relation else {
        return None;
    };
    outer.with = query.with.take();
    std::mem::swap(&mut **subquery, query);
    *query = *outer;
    Some(())
}

fn unbracketed(mut expr: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

/// Whether it is a use, a quoted constant or a bare NULL.
fn is_untyped(operand: &Expr) -> bool {
    matches!(unbracketed(operand), Expr::Value(it)
        if matches!(it.value, ast::Value::Placeholder(_) | ast::Value::Null | ast::Value::SingleQuotedString(_)))
}

/// Puts NULL for each expression that has a later use of a parameter, and no first one.
fn without_later_uses(mut query: Box<ast::Query>, uses: &Uses) -> Box<ast::Query> {
    struct Pruning {
        first: HashSet<usize>,
        /// How many first and later uses have been met: by now, and before each open expression.
        met: (usize, usize),
        before: Vec<(usize, usize)>,
    }
    impl VisitorMut for Pruning {
        type Break = ();

        fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
            self.before.push(self.met);
            match number_of(expr) {
                Some(number) if self.first.contains(&number) => self.met.0 += 1,
                Some(_) => self.met.1 += 1,
                None => {}
            }
            ControlFlow::Continue(())
        }

        fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
            if self.before.pop().is_some_and(|it| it.0 == self.met.0 && it.1 < self.met.1) {
                *expr = Expr::value(ast::Value::Null);
            }
            ControlFlow::Continue(())
        }
    }
    let first = (0..uses.0.len()).unique_by(|&number| uses.0[number].parameter).collect();
    let _ = query.visit(&mut Pruning { first, met: (0, 0), before: Vec::new() });
    query
}

/// What stands for the use at this position among the [`Uses`].
fn numbered(number: usize) -> Expr {
    Expr::value(ast::Value::Placeholder(format!("{NAMED}{number}")))
}

/// Its position among the [`Uses`], if it is one.
fn number_of(expr: &Expr) -> Option<usize> {
    placeholder(expr)?.strip_prefix(NAMED)?.parse().ok()
}

/// Where PostgreSQL prefers one type for an operand that has none, this casts it to that.
fn prefer(operand: &mut Expr, type_name: &str) {
    let inside = unbracketed(operand);
    if number_of(inside).is_some()
        && let Ok(typed) = cast(inside.clone(), type_name)
    {
        *operand = typed;
    }
}

fn prefer_in_call(function: &ast::ObjectName, arguments: &mut [FunctionArg]) {
    let arguments = arguments.iter_mut().filter_map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    });
    let is_moment = |bound: &Expr| {
        let (Expr::Cast { data_type, .. } | Expr::TypedString(ast::TypedString { data_type, .. })) =
            bound
        else {
            return false;
        };
        matches!(data_type, ast::DataType::Date | ast::DataType::Timestamp(..))
    };
    match (&*function.to_string().to_lowercase(), &mut arguments.collect_vec()[..]) {
        ("date", [moment]) => prefer(moment, "TIMESTAMPTZ"),
        ("generate_series", [start, end, step]) if is_moment(start) || is_moment(end) => {
            prefer(step, "INTERVAL")
        }
        _ => {}
    }
}

/// What each parameter is first cast to. It counts where the plan tells nothing.
fn first_casts(query: &ast::Query) -> HashMap<usize, DataType> {
    let mut casts = HashMap::new();
    let _ = visit_expressions(query, |expr| {
        if let Expr::Cast { expr, data_type, .. } = expr
            && let Some(parameter) = placeholder(expr).and_then(index)
            && let Some(own) = plain_type(data_type)
        {
            casts.entry(parameter).or_insert(own);
        }
        ControlFlow::<()>::Continue(())
    });
    casts
}

fn settle(
    parameter: &mut Parameter,
    uses: &[Use],
    found: &ParameterTypes,
    cast: Option<DataType>,
) -> Result<DataType> {
    let of =
        |it: &Use, element: Option<&DataType>| match element.filter(|it| sql_type(it).is_some()) {
            element if it.is_list => {
                Some(DataType::new_list(element.cloned().unwrap_or(DataType::Utf8), true))
            }
            own => own.cloned(),
        };
    let demanded = |it: &Use| {
        let fallback = || found.accepted.get(&it.name).filter(|_| it.is_list);
        match of(it, found.demanded.get(&it.name).or_else(fallback)).or(it.fixed.clone()) {
            Some(key) if it.is_distance && key.is_temporal() => {
                Some(DataType::Interval(IntervalUnit::MonthDayNano))
            }
            own => own,
        }
    };
    let (stored, computed): (Vec<_>, Vec<_>) = uses.iter().partition(|it| it.stored_as.is_some());
    if parameter.data_type.is_none() {
        // An earlier use decides even if a quoted constant would do there. A later type could cut the value.
        let accepted = |it: &Use| of(it, found.accepted.get(&it.name)).filter(|_| !it.is_null_test);
        let first = computed.iter().find_map(|it| demanded(it).or_else(|| accepted(it)));
        parameter.data_type = first.filter(|_| computed.iter().any(|it| demanded(it).is_some()));
    }
    if let Some(known) = &parameter.data_type {
        return Ok(known.clone());
    }
    let first_cast = stored.first().filter(|it| it.is_cast).and_then(|it| demanded(it));
    // Left without a type, a text is read anew for each column that it is stored in.
    let stored = stored.into_iter().filter_map(|it| demanded(it).or(of(it, it.stored_as.as_ref())));
    let kind = |it: &DataType| if it.is_integer() { None } else { sql_type(it) };
    match stored.unique_by(kind).at_most_one() {
        Ok(Some(only)) => Ok(parameter.data_type.insert(only).clone()),
        Ok(None) => {
            let accepted = uses.iter().find_map(|it| of(it, found.accepted.get(&it.name)));
            Ok(accepted.or(cast).unwrap_or(DataType::Utf8))
        }
        Err(_) => first_cast.ok_or_else(|| {
            let number = uses.first().map_or(0, |it| it.parameter + 1);
            let message = format!("inconsistent types deduced for parameter ${number}");
            Error::new(SqlState::AMBIGUOUS_PARAMETER, message)
        }),
    }
}

impl Uses {
    fn find(&mut self, expr: &Expr) -> Option<&mut Use> {
        self.0.get_mut(number_of(expr)?)
    }

    /// Types each use by itself. Failing that, all uses of a parameter share a name, since `GROUP BY` and
    /// `grouping` must have the select list's very expression. Also says whether they do.
    async fn types_in<Typing: Future<Output = Result<ParameterTypes>>>(
        &mut self,
        query: &ast::Query,
        types_in: &impl Fn(Box<ast::Query>) -> Typing,
    ) -> Result<(Result<ParameterTypes>, bool)> {
        let is_complete =
            |found: &Result<ParameterTypes>| found.as_ref().is_ok_and(|it| it.is_complete);
        let apart = types_in(self.spelled(Box::new(query.clone()))?).await;
        if is_complete(&apart) || self.0.iter().map(|it| it.parameter).all_unique() {
            return Ok((apart, false));
        }
        let shared = |it: &Use| Use { name: format!("${}", it.parameter + 1), ..it.clone() };
        let mut shared = Self(self.0.iter().map(shared).collect());
        let together = types_in(shared.spelled(Box::new(query.clone()))?).await;
        if apart.is_ok() && !is_complete(&together) {
            return Ok((apart, false));
        }
        *self = shared;
        Ok((together, true))
    }

    fn note_columns(&mut self, query: &ast::Query, columns: &[StoredColumn]) {
        let cells: Vec<_> = match &*query.body {
            SetExpr::Values(values) => {
                values.rows.iter().flat_map(|row| row.iter().zip(columns)).collect()
            }
            SetExpr::Query(inner) => return self.note_columns(inner, columns),
            SetExpr::Select(select) => (select.projection.iter().zip(columns))
                .filter_map(|(item, column)| match item {
                    SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
                        Some((expr, column))
                    }
                    _ => None,
                })
                .collect(),
            _ => Vec::new(),
        };
        for (mut cell, (column, base)) in cells {
            let mut is_cast = false;
            while let Expr::Nested(inner) | Expr::Cast { expr: inner, .. } = cell {
                is_cast |= matches!(cell, Expr::Cast { .. });
                cell = inner;
            }
            if let Some(it) = self.find(cell) {
                (it.stored_as, it.is_cast) = (Some(column.clone()), is_cast);
                it.text_type = Some(*base).filter(|it| it.is_text());
            }
        }
    }

    fn note_constants(&mut self, function: &ast::ObjectName, arguments: &[FunctionArg]) {
        let arguments = arguments.iter().filter_map(|argument| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
            _ => None,
        });
        let is_count =
            |it: &Expr| placeholder(it).is_some() || it.to_string().parse::<i64>().is_ok();
        let (places, fixed) = match &*function.to_string().to_lowercase() {
            "ntile" | "factorial" => (0..1, DataType::Int32),
            "round" | "trunc" | "lag" | "lead" | "nth_value" => (1..2, DataType::Int32),
            "array_position" => (2..3, DataType::Int32),
            "percentile_cont" | "percentile_disc" if arguments.clone().count() == 1 => {
                (0..1, DataType::Float64)
            }
            "generate_series" | "range" if arguments.clone().all(is_count) => {
                (0..3, DataType::Int32)
            }
            _ => return,
        };
        for argument in arguments.take(places.end).skip(places.start) {
            self.find(argument).into_iter().for_each(|it| it.fixed = Some(fixed.clone()));
        }
    }

    /// The operand of a `CASE` and the items of an array are `text`, whatever they are compared with.
    fn note_texts(&mut self, expr: &Expr) {
        let is_text = |item: &Expr| {
            is_untyped(item) || matches!(item, Expr::Cast { data_type: ast::DataType::Text, .. })
        };
        let (operands, own) = match expr {
            Expr::Case { operand: Some(operand), .. } => {
                (std::slice::from_ref(&**operand), Some(BaseType::Text))
            }
            Expr::Array(array) if array.elem.iter().all(is_text) => {
                (&array.elem[..], Some(BaseType::Text))
            }
            Expr::Cast { expr: value, data_type, .. } => {
                let operands = match unbracketed(value) {
                    Expr::Array(array) => &array.elem[..],
                    value => std::slice::from_ref(value),
                };
                (operands, SqlType::written(data_type).map(|it| it.base))
            }
            Expr::IsNull(operand) | Expr::IsNotNull(operand) => {
                return self
                    .find(unbracketed(operand))
                    .into_iter()
                    .for_each(|it| it.is_null_test = true);
            }
            _ => return,
        };
        let own = own.filter(|it| it.is_text());
        for operand in operands {
            self.find(unbracketed(operand)).into_iter().for_each(|it| it.text_type = own);
        }
    }

    /// No placeholder can be planned in a frame, so one that has any is dropped.
    fn note_frame(&mut self, window: &mut ast::WindowSpec) {
        // Constant keys are not in the plan either.
        for key in window.partition_by.iter().chain(window.order_by.iter().map(|it| &it.expr)) {
            self.find(unbracketed(key)).into_iter().for_each(|it| it.is_item = true);
        }
        let Some(frame) = &mut window.window_frame else { return };
        let (is_range, mut is_open) = (frame.units == ast::WindowFrameUnits::Range, false);
        for offset in frames::offsets(frame) {
            let offset = frames::bare(offset);
            let Some(it) = self.find(offset) else { continue };
            is_open = true;
            match &mut window.order_by[..] {
                [key] if is_range => {
                    it.is_distance = true;
                    key.expr = call("coalesce", vec![key.expr.clone(), offset.clone()]);
                }
                _ => it.fixed = Some(DataType::Int64),
            }
        }
        window.window_frame.take_if(|_| is_open);
    }

    /// The query to plan.
    fn spelled(&mut self, mut query: Box<ast::Query>) -> Result<Box<ast::Query>> {
        rewrite(&mut query, |expr| {
            if let Some(it) = self.find(expr) {
                *expr = Expr::value(match it.fixed {
                    Some(_) => ast::Value::Number("1".into(), false),
                    None => ast::Value::Placeholder(it.name.clone()),
                });
            }
            Ok(())
        })?;
        Ok(query)
    }
}

impl VisitorMut for Uses {
    type Break = ();

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        read_unused_with_queries(query);
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        frames::named_in(select).for_each(|window| self.note_frame(window));
        for item in texts::items_of(select) {
            self.find(unbracketed(item)).into_iter().for_each(|it| it.is_item = true);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut ast::TableFactor) -> ControlFlow<()> {
        if let ast::TableFactor::Table { name, args: Some(list), .. } = table {
            prefer_in_call(name, &mut list.args);
            self.note_constants(name, &list.args);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Expr::Function(call) = expr
            && let ast::FunctionArguments::List(list) = &mut call.args
        {
            prefer_in_call(&call.name, &mut list.args);
            self.note_constants(&call.name, &list.args);
        } else if let Expr::UnaryOp { op: ast::UnaryOperator::Plus, expr: operand } = expr {
            prefer(operand, "DOUBLE");
        } else if let Expr::Substring {
            expr: text,
            substring_from: Some(pattern),
            substring_for: Some(escape),
            shorthand: false,
            ..
        } = expr
            && is_untyped(pattern)
            && is_untyped(escape)
        {
            // The dialect refuses three texts, but another use may yet make a position of one.
            *expr = call("replace", vec![*text.clone(), *pattern.clone(), *escape.clone()]);
        }
        self.note_texts(expr);
        frames::window_of(expr).into_iter().for_each(|window| self.note_frame(window));
        escape_of(expr).into_iter().for_each(|it| *it = ast::Value::SingleQuotedString("".into()));
        if let Expr::AnyOp { left, compare_op, right, .. } | Expr::AllOp { left, compare_op, right } =
            expr
            && let Some(list) = self.find(right)
        {
            list.is_list = true;
            let (left, op, right) = (left.clone(), compare_op.clone(), right.clone());
            *expr = Expr::BinaryOp { left, op, right };
        }
        ControlFlow::Continue(())
    }
}
