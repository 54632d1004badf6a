//! `FROM`: tables, derived tables, `unnest`, and the joins between them.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{
    Column, DFSchema, ExprSchema, JoinType, Result, ScalarValue, Spans, TableReference,
    not_impl_err,
};
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Subquery, cast, lit, when,
};
use datafusion::sql::sqlparser::ast::{
    self, Ident, JoinConstraint, JoinOperator, TableAlias, TableFactor, TableWithJoins,
};
use pivotwell_protocol::{Error, SqlState};
use pivotwell_visit::visit_expressions_mut;

use super::catalog::{with_table_oid, with_vectors_marked};
use super::keys::{Dependency, TableKeys};
use super::scope::{Entry, Scope};
use super::select::Clauses;
use super::{Binder, distinctly_named};
use crate::algebra::{columns, extend, join, named, one_row, project};
use crate::error::raise;
use crate::functions::{
    COALESCE, NAMED_CAST, PROVISIONAL, TO_CHARACTER, TO_NUMERIC, cut_to, failure, is_number,
    type_as_written, with_type,
};
use crate::names::{folded, numbered, type_name, unnumbered};
use crate::sql_type::{BaseType, SqlType};
use crate::syntax::{call, has_subquery, list_name, typed_series};
use crate::typing::{common_type, declared_type};
use crate::views::check_granted;

/// Rows, and the names that they bring into scope.
pub struct Relation {
    pub plan: LogicalPlan,
    pub scope: Scope,
}

impl Relation {
    pub fn of(plan: LogicalPlan) -> Self {
        Self { scope: Scope::of(&plan), plan }
    }

    /// `SELECT *`.
    pub fn into_plan(self) -> Result<LogicalPlan> {
        let shown = self.scope.columns.into_iter().map(|it| (it.name, it.column.into()));
        project(self.plan, distinctly_named(shown))
    }
}

/// An alias may rename only the first of a table's columns.
pub fn renamed(plan: LogicalPlan, alias: &TableAlias) -> Result<LogicalPlan> {
    let (given, schema) = (alias.columns.len(), plan.schema().clone());
    if given > schema.fields().len() {
        let (name, width) = (folded(&alias.name), schema.fields().len());
        let name = unnumbered(&name);
        let message = format!("\"{name}\" has {width} columns available but {given} specified");
        return Err(failure(SqlState::INVALID_COLUMN_REFERENCE, message));
    }
    if given == 0 {
        return Ok(plan);
    }
    let rest = schema.fields()[given..].iter().map(|field| unnumbered(field.name()).to_owned());
    let names = alias.columns.iter().map(|it| folded(&it.name)).chain(rest);
    project(plan, distinctly_named(names.zip(columns(&schema))))
}

impl Binder<'_> {
    pub(super) fn from(&mut self, from: Vec<TableWithJoins>) -> Result<Relation> {
        let mut items = from.into_iter();
        let Some(first) = items.next() else { return Ok(Relation::of(one_row())) };
        items.try_fold(self.joined(first, &[])?, |left, item| {
            let right = self.joined(item, &[&left.scope])?;
            self.join_on(left, JoinType::Inner, right, None)
        })
    }

    /// The tables `before` it are those that `LATERAL` can read.
    #[recursive::recursive]
    fn joined(&mut self, from: TableWithJoins, before: &[&Scope]) -> Result<Relation> {
        let first = self.table(from.relation, before)?;
        from.joins.into_iter().try_fold(first, |left, next| self.join(left, next, before))
    }

    pub(super) fn join(
        &mut self,
        left: Relation,
        written: ast::Join,
        before: &[&Scope],
    ) -> Result<Relation> {
        use JoinOperator as Op;
        let (kind, constraint) = match written.join_operator {
            Op::Join(on) | Op::Inner(on) | Op::CrossJoin(on) => (JoinType::Inner, on),
            Op::Left(on) | Op::LeftOuter(on) => (JoinType::Left, on),
            Op::Right(on) | Op::RightOuter(on) => (JoinType::Right, on),
            Op::FullOuter(on) => (JoinType::Full, on),
            Op::LeftSemi(on) => (JoinType::LeftSemi, on),
            Op::RightSemi(on) => (JoinType::RightSemi, on),
            Op::LeftAnti(on) => (JoinType::LeftAnti, on),
            Op::RightAnti(on) => (JoinType::RightAnti, on),
            Op::AsOf { match_condition, constraint } => {
                let right = self.table(written.relation, &[before, &[&left.scope]].concat())?;
                return self.join_as_of(left, right, match_condition, constraint);
            }
            _ => return not_impl_err!("this kind of join is not supported"),
        };
        let right = self.table(written.relation, &[before, &[&left.scope]].concat())?;
        let shared = match constraint {
            JoinConstraint::On(on) => return self.join_on(left, kind, right, Some(on)),
            JoinConstraint::None => vec![],
            JoinConstraint::Using(listed) => {
                let name = |it: ast::ObjectName| match &it.0[..] {
                    [ast::ObjectNamePart::Identifier(name)] => Ok(name.clone()),
                    _ => Err(super::syntax_error(format!("USING takes bare names, not {it}"))),
                };
                listed.into_iter().map(name).collect::<Result<_>>()?
            }
            JoinConstraint::Natural => {
                let is_shared =
                    |own: &&Entry| right.scope.columns.iter().any(|it| it.name == own.name);
                let shared = left.scope.columns.iter().filter(is_shared);
                shared.map(|it| Ident::with_quote('"', &it.name)).collect()
            }
        };
        self.join_using(left, kind, right, &shared, before)
    }

    fn join_on(
        &mut self,
        left: Relation,
        kind: JoinType,
        right: Relation,
        on: Option<ast::Expr>,
    ) -> Result<Relation> {
        let condition = on.map(|on| self.join_condition(&left, &right, on));
        joined(left, kind, right, condition.into_iter().collect::<Result<_>>()?)
    }

    fn join_condition(&mut self, left: &Relation, right: &Relation, on: ast::Expr) -> Result<Expr> {
        let mut both = left.scope.clone();
        both.extend(right.scope.clone());
        both.schema = Arc::new(left.plan.schema().join(right.plan.schema())?);
        self.within(both, |binder| binder.scalar(on, "JOIN conditions"))
    }

    /// A `matching` that is a boolean constant only says whether the join is a left join.
    fn join_as_of(
        &mut self,
        left: Relation,
        mut right: Relation,
        matching: ast::Expr,
        on: JoinConstraint,
    ) -> Result<Relation> {
        let (is_left, matching) = match matching {
            ast::Expr::Value(ast::ValueWithSpan {
                value: ast::Value::Boolean(is_left), ..
            }) => (is_left, None),
            inequality => (true, Some(inequality)),
        };
        let on = if let JoinConstraint::On(on) = on { Some(on) } else { None };
        let conditions =
            matching.into_iter().chain(on).map(|it| self.join_condition(&left, &right, it));
        let conditions = conditions.collect::<Result<_>>()?;
        right.plan = super::as_of::nearest(left.plan.schema(), right.plan, conditions)?;
        joined(left, if is_left { JoinType::Left } else { JoinType::Inner }, right, vec![])
    }

    /// The shared columns come first, and take the value of whichever side has a row.
    fn join_using(
        &mut self,
        left: Relation,
        kind: JoinType,
        right: Relation,
        names: &[Ident],
        before: &[&Scope],
    ) -> Result<Relation> {
        let enclosing = self.enclosing_rows(before);
        let key = |side: &Relation, name: &Ident| match side.scope.column(name)? {
            Some(entry) => {
                check_granted(&entry.field).map(|()| entry.column.clone()).map_err(raise)
            }
            None => Err(side.scope.unknown(std::slice::from_ref(name))),
        };
        let (mut keys, mut equalities, mut shared) = (vec![], vec![], vec![]);
        for name in names {
            let (own, other) = (key(&left, name)?, key(&right, name)?);
            if keys.contains(&own) {
                return Err(raise(Error::duplicate_column(&folded(name))));
            }
            let tables = [&own, &other].map(|it| it.relation.as_ref().map_or("", |it| it.table()));
            let value = merged(kind, [(&left.plan, &own), (&right.plan, &other)], &enclosing)?;
            equalities.push(Expr::from(own.clone()).eq(other.clone().into()));
            shared.push((folded(name), tables.join(" and "), value));
            keys.extend([own, other]);
        }
        let Relation { mut plan, mut scope } = joined(left, kind, right, equalities)?;
        if kind != JoinType::Inner && !kind.is_outer() {
            return Ok(Relation { plan, scope });
        }
        scope.columns.retain(|entry| !keys.contains(&entry.column));
        for (at, (name, tables, value)) in shared.into_iter().enumerate() {
            let column = match value {
                Expr::Column(column) => column,
                computed => {
                    let column = Column::new(Some(TableReference::bare(tables)), &name);
                    if let Expr::ScalarFunction(call) = &computed
                        && call.func == *NAMED_CAST
                        && let [Expr::Column(side)] = &call.args[..]
                    {
                        let (key, columns) = (vec![column.clone()], vec![side.clone()]);
                        scope.dependencies.push(Dependency { key, columns });
                    }
                    plan = extend(plan, vec![named(computed, &column)])?;
                    column
                }
            };
            let field = plan.schema().field_from_column(&column)?.clone();
            scope.columns.insert(at, Entry { name, column, field });
        }
        scope.read(&plan);
        Ok(Relation { plan, scope })
    }

    /// An item of `FROM`, with what its keys decide.
    fn table(&mut self, table: TableFactor, before: &[&Scope]) -> Result<Relation> {
        let name = match &table {
            TableFactor::Table { name, args: None, .. } => name.clone(),
            _ => return self.item(table, before),
        };
        let mut relation = self.item(table, before)?;
        let (options, columns) =
            (self.context.context_provider().options(), relation.plan.schema().columns());
        let mut source = &relation.plan;
        while let [input] = source.inputs()[..] {
            source = input;
        }
        for key in TableKeys::of(options, &name, source.schema()) {
            let key = key.into_iter().map(|at| columns[at].clone()).collect();
            relation.scope.dependencies.push(Dependency { key, columns: columns.clone() });
        }
        match source {
            // A `WITH` query has no schema in its name.
            LogicalPlan::TableScan(scan) if name.0.len() > 1 => {
                let scan = scan.clone();
                with_table_oid(relation, &scan)
            }
            _ => Ok(relation),
        }
    }

    fn item(&mut self, mut table: TableFactor, before: &[&Scope]) -> Result<Relation> {
        let is_function = matches!(
            table,
            TableFactor::UNNEST { .. }
                | TableFactor::Function { .. }
                | TableFactor::Table { args: Some(_), .. }
        );
        let own_name = match &table {
            TableFactor::Table { name, .. } => crate::table_name(name),
            _ => None,
        };
        let (plan, alias) = match table {
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                return self.joined(*table_with_joins, before);
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                (self.joined(*table_with_joins, before)?.into_plan()?, alias)
            }
            TableFactor::Derived { lateral: false, subquery, alias, sample: None } => {
                (self.query(*subquery)?, alias)
            }
            TableFactor::Derived { lateral: true, subquery, alias, sample: None } => {
                (self.lateral(before, |binder| binder.query(*subquery))?, alias)
            }
            TableFactor::Derived { .. } => return crate::sampling::not_a_table(),
            TableFactor::Pivot {
                table,
                aggregate_functions,
                value_column,
                value_source: ast::PivotValueSource::List(values),
                alias,
                ..
            } => {
                let rows = self.table(*table, &[])?;
                (self.pivot_rows(rows, &aggregate_functions, &value_column[0], &values)?, alias)
            }
            TableFactor::Unpivot {
                table,
                value: ast::Expr::Identifier(value),
                name,
                columns,
                null_inclusion,
                alias,
            } => {
                let rows = self.table(*table, &[])?;
                let keeps_nulls = null_inclusion == Some(ast::NullInclusion::IncludeNulls);
                (self.unpivot_columns(rows, [&name, &value], &columns, keeps_nulls)?, alias)
            }
            TableFactor::UNNEST { array_exprs, alias, with_ordinality, .. } => {
                (self.lateral(before, |binder| binder.lists(array_exprs, with_ordinality))?, alias)
            }
            TableFactor::Table { ref mut alias, with_ordinality: false, .. }
            | TableFactor::Function { ref mut alias, with_ordinality: false, .. } => {
                let alias = alias.take();
                let plan = with_provisional_types(with_vectors_marked(self.named_table(table)?)?)?;
                let own = plan.schema().iter().find_map(|(name, _)| name.cloned());
                // Without its schema, a table of `public` would answer to `other.t` too.
                let own = own.map(|name| match name.schema() {
                    None if !is_function => TableReference::partial(crate::SCHEMA, name.table()),
                    _ => name,
                });
                match (alias, own) {
                    (None, Some(name)) if self.numbers_tables => return self.called(name, plan),
                    (None, own) => {
                        let mut table = Relation::of(plan);
                        table.scope.tables.iter_mut().zip(own).for_each(|(it, name)| it.0 = name);
                        return Ok(table);
                    }
                    (alias, _) => (plan, alias),
                }
            }
            _ => return not_impl_err!("WITH ORDINALITY is not supported for this item of FROM"),
        };
        // The resolver keeps there the schema of a name that it has replaced.
        let resolved_in = alias.as_ref().and_then(|it| it.at.as_ref()).map(folded);
        let (name, plan) = match alias {
            Some(alias) => (folded(&alias.name), renamed(plan, &alias)?),
            None => {
                let earlier: usize = before.iter().map(|scope| scope.tables.len()).sum();
                (format!("unnamed_{}", earlier + 1), plan)
            }
        };
        // An alias is in no schema, so `public.t` looks past it, unless it repeats its table's name.
        let repeated = own_name
            .filter(|(_, own)| *own == name)
            .map(|(schema, _)| schema.unwrap_or(crate::SCHEMA.into()));
        let reference =
            TableReference::partial(resolved_in.or(repeated).unwrap_or_default(), &*name);
        let mut table = self.called(reference, plan)?;
        if let ([only], true) = (&table.scope.columns[..], is_function) {
            table.scope.functions.push(Entry { name, ..only.clone() });
        }
        Ok(table)
    }

    /// The items of some lists, side by side. A map gives its keys and its values. If they
    /// `are_numbered`, the last list reads the others.
    fn lists(&mut self, mut lists: Vec<ast::Expr>, are_numbered: bool) -> Result<LogicalPlan> {
        let mut row = Relation::of(one_row());
        let mut numbers = lists.pop_if(|_| are_numbered);
        let maps: Vec<_> = lists.iter().map(|it| self.is_map(it)).collect();
        if are_numbered || maps.contains(&true) {
            let items = lists.iter_mut().enumerate().map(|(at, list)| {
                let expr = std::mem::replace(list, ast::Expr::Identifier(list_name(at)));
                ast::SelectItem::ExprWithAlias { expr, alias: list_name(at) }
            });
            let clauses = Clauses { items: items.collect(), ..Clauses::all() };
            row = Relation::of(self.select_from(row, clauses)?);
        }
        let mut items = vec![];
        let rows = |list| call("unnest", vec![list]);
        for (list, is_map) in lists.into_iter().zip(maps) {
            if !is_map {
                items.push(ast::SelectItem::UnnamedExpr(rows(list)));
                continue;
            }
            let parts = [("key", "map_keys"), ("value", "map_values")];
            items.extend(parts.map(|(name, part)| ast::SelectItem::ExprWithAlias {
                expr: rows(call(part, vec![list.clone()])),
                alias: name.into(),
            }));
            let _ = visit_expressions_mut(&mut numbers, |part| {
                if *part == list {
                    *part = call("map_keys", vec![list.clone()]);
                }
                ControlFlow::<()>::Continue(())
            });
        }
        items.extend(numbers.map(|it| ast::SelectItem::UnnamedExpr(rows(it))));
        self.select_from(row, Clauses { items, ..Clauses::all() })
    }

    /// A subquery is not bound for this, since nested ones would be bound exponentially often.
    fn is_map(&mut self, value: &ast::Expr) -> bool {
        if has_subquery(value) {
            return false;
        }
        let since = self.references.len();
        let bound = self.within(Scope::default(), |binder| binder.expr(value.clone()));
        self.references.truncate(since);
        matches!(bound.and_then(|it| it.get_type(&DFSchema::empty())), Ok(DataType::Map(..)))
    }

    /// A table of the catalog, a `WITH` query or a table function, without its alias.
    fn named_table(&mut self, mut table: TableFactor) -> Result<LogicalPlan> {
        if let TableFactor::Table { name, args: None, sample, .. } = &mut table {
            let is_named = |own: &str| match &name.0[..] {
                [ast::ObjectNamePart::Identifier(name)] => folded(name) == own,
                _ => false,
            };
            if let Some(query) = self.with_queries.iter_mut().rfind(|it| is_named(&it.name)) {
                query.is_read = true;
                self.references.extend(query.references.iter().cloned());
                return sample
                    .as_ref()
                    .map_or(Ok(query.plan.clone()), |_| crate::sampling::not_a_table());
            }
            if let Some(sample) = sample.take() {
                return crate::sampling::plan(table, sample, self.context);
            }
        }
        typed_series(&table, self.context)?.map_or_else(|| self.context.plan(table), Ok)
    }

    pub(super) fn called(&mut self, name: TableReference, plan: LogicalPlan) -> Result<Relation> {
        let own = match name.schema() {
            None | Some("" | crate::SCHEMA) => name.table().into(),
            Some(schema) => format!("{schema}.{}", name.table()),
        };
        let own = if self.numbers_tables { numbered(&own, self.scopes.len()) } else { own };
        let plan = LogicalPlanBuilder::from(plan).alias(TableReference::bare(own))?.build()?;
        let mut table = Relation::of(plan);
        table.scope.tables = vec![(name, table.scope.columns.clone())];
        Ok(table)
    }

    /// If it does read the tables `before` it, it is marked as a subquery.
    fn lateral(
        &mut self,
        before: &[&Scope],
        bind: impl FnOnce(&mut Self) -> Result<LogicalPlan>,
    ) -> Result<LogicalPlan> {
        let (mut scope, since, own) = (Scope::default(), self.references.len(), self.scopes.len());
        before.iter().for_each(|&it| scope.extend(it.clone()));
        let plan = self.within(scope, bind)?;
        if !self.references[since..].iter().any(|(scope, _)| *scope == own) {
            return Ok(plan);
        }
        let (subquery, outer_ref_columns) = (Arc::new(plan), vec![]);
        Ok(LogicalPlan::Subquery(Subquery { subquery, outer_ref_columns, spans: Spans::new() }))
    }
}

/// A table's columns, with types that the planner can compute with.
fn with_provisional_types(table: LogicalPlan) -> Result<LogicalPlan> {
    let schema = table.schema().clone();
    let is_long = |field: &FieldRef| type_as_written(field.data_type()) != *field.data_type();
    if !schema.fields().iter().any(is_long) {
        return Ok(table);
    }
    let columns = schema.iter().map(|column| match is_long(column.1) {
        true => named(PROVISIONAL.call(vec![column.into()]), &column.into()),
        false => column.into(),
    });
    project(table, columns.collect())
}

fn joined(left: Relation, kind: JoinType, right: Relation, on: Vec<Expr>) -> Result<Relation> {
    let (plan, mut scope) = (join(left.plan, kind, right.plan, on)?, left.scope);
    match kind {
        JoinType::LeftSemi | JoinType::LeftAnti => {}
        JoinType::RightSemi | JoinType::RightAnti => scope = right.scope,
        _ => scope.extend(right.scope),
    }
    scope.read(&plan);
    Ok(Relation { plan, scope })
}

/// The value of a shared column. It is one side's own column if that has the type of both, with its modifier.
fn merged(
    kind: JoinType,
    sides: [(&LogicalPlan, &Column); 2],
    enclosing: &[Arc<LogicalPlan>],
) -> Result<Expr> {
    let keys = sides.map(|(_, key)| Expr::from(key.clone()));
    if kind == JoinType::Full {
        let field = sides[0].0.schema().field_from_column(sides[0].1)?;
        return Ok(super::kinds::marked_like(COALESCE.call(keys.into()), field));
    }
    let both = join(sides[0].0.clone(), JoinType::Inner, sides[1].0.clone(), vec![])?;
    let [left, right] = sides.map(|(_, key)| declared_type(&both, key, enclosing));
    let ((left, left_type), (right, right_type)) = (left?, right?);
    let (held, types) = ([left.data_type(), right.data_type()], [left_type, right_type]);
    let common = SqlType::common(types);
    let widest = common_type(held[0], held[1]).filter(|it| is_number(it) || it.is_temporal());
    let has_base = |at: usize| match &widest {
        Some(widest) => type_name(widest) == type_name(held[at]),
        None => {
            !common.base.is_text() || !types[at].base.is_text() || types[at].base == common.base
        }
    };
    let is_own = |at: usize| has_base(at) && types[at].modifier == common.modifier;
    // Equal values can differ in their zeros or their spaces. An inner join shows the right one only if
    // that alone needs no conversion, and the loss of a modifier counts as one.
    let at =
        usize::from(kind == JoinType::Right || kind == JoinType::Inner && !is_own(0) && is_own(1));
    let key = keys[at].clone();
    Ok(match common.base {
        _ if is_own(at) => key,
        _ if has_base(at) => NAMED_CAST.call(vec![key]),
        BaseType::Char => TO_CHARACTER.call(vec![key, lit(0_i64)]),
        base if base.is_text() => {
            let text = cut_to(base, cast(key, held[at].clone()), held[at].is_nested());
            with_type(text, common)
        }
        _ if held[at].is_integer() && types[1 - at].base == BaseType::Numeric => {
            TO_NUMERIC.call(vec![key])
        }
        // Typing gives it the type of both, and then only the first branch is left.
        _ => when(lit(true), key).otherwise(lit(ScalarValue::try_from(held[1 - at])?))?,
    })
}
