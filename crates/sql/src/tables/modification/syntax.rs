//! From a statement that changes rows to a `SELECT` of its expressions, and its actions.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use arrow::datatypes::{DataType, Schema};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{
    self, Assignment, AssignmentTarget, ConflictTarget, Expr, FromTable, FunctionArg,
    FunctionArgExpr, FunctionArguments, Ident, JoinConstraint, JoinOperator, MergeAction,
    MergeClauseKind, MergeInsertKind, ObjectName, OnConflictAction, OnInsert, OutputClause,
    SelectItem, SelectItemQualifiedWildcardKind, SetExpr, TableFactor, TableWithJoins,
    UpdateTableFromKind, VisitorMut,
};
use itertools::Itertools;
use pivotwell_catalog::{Principal, Privilege};
use pivotwell_dialect::{BaseType, DO_NOTHING, check_accepted, folded, quote_identifier};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_visit::VisitMut;

use super::{Action, Effect, Match, Modification, Verb};
use crate::tables::creation::query;
use crate::tables::insertion::{column_name, is_default};
use crate::tables::remote::RemoteTables;
use crate::tables::{Insertion, key_name};

/// What the four statements have in common.
struct Parts {
    verb: Verb,
    /// The first is the table to change.
    from: Vec<TableWithJoins>,
    selection: Option<Expr>,
    clauses: Vec<Clause>,
    returning: Vec<SelectItem>,
}

/// An [`Action`] as it was written.
struct Clause {
    rows: Match,
    condition: Option<Expr>,
    effect: Effect,
    /// An `INSERT` may list none, and then fills the table's first ones.
    columns: Vec<String>,
    values: Vec<Expr>,
}

impl RemoteTables {
    /// Fails unless `who` may make its changes. What it reads is checked when its query is bound.
    pub fn modification(
        &self,
        with: Option<ast::With>,
        statement: ast::Statement,
        who: &Principal,
    ) -> Result<Modification> {
        let (mut proposed, mut arbiters) = (None, Vec::new());
        let Parts { verb, mut from, selection, clauses, mut returning } = match statement {
            ast::Statement::Update(update) => of_update(update)?,
            ast::Statement::Delete(delete) => of_delete(delete),
            ast::Statement::Merge(merge) => of_merge(merge)?,
            ast::Statement::Insert(mut insert) => {
                let source = insert.source.take();
                let whole = ast::Insert { source, ..insert.clone() };
                let (insertion, _) = proposed.insert(self.insertion(with.clone(), whole, who)?);
                of_insert(insert, insertion, &mut arbiters)?
            }
            _ => return Err(Error::internal("a statement changes no rows")),
        };
        let mut privileges = clauses.iter().filter_map(|it| it.effect.privilege()).collect_vec();
        privileges.extend(privileges.is_empty().then_some(Privilege::Select));
        let name = target_name(&mut from[0].relation)?;
        let stored = self.table_to_change(name, who, &privileges)?;
        let mut target = Insertion::new(stored.clone(), &[])?;
        let (table, schema) = (&stored.0, &stored.0.definition.schema);
        if proposed.as_ref().is_some_and(|(insertion, _)| insertion.table.id != table.id) {
            return Err(pivotwell_catalog::conflict(&table.definition.name));
        }
        let full_name = table.definition.full_name();
        // A `WITH` query does not hide the table that is changed.
        if with
            .iter()
            .flat_map(|it| &it.cte_tables)
            .any(|it| folded(&it.alias.name) == full_name.name)
        {
            *name = vec![
                Ident::with_quote('"', full_name.schema),
                Ident::with_quote('"', full_name.name),
            ]
            .into();
        }

        let own_name = name_in_scope(&from[0].relation);
        let source_name = from[0].joins.first().and_then(|join| name_in_scope(&join.relation));
        let only_target = OneSide { schema, visible: &own_name, hidden: &source_name, depth: 0 };
        let only_source = OneSide { visible: &source_name, hidden: &own_name, ..only_target };
        let truth = (DataType::Boolean, BaseType::Unknown);
        // The first item keeps the select list from being empty.
        let mut items = vec![(Expr::value(ast::Value::Boolean(true)), truth.clone())];
        let mut actions = Vec::new();
        for Clause { rows, condition, effect, columns, values: given } in clauses {
            let mut add_item = |mut item: Expr, data_type| {
                match rows {
                    Match::Both => {}
                    Match::OnlySource => only_source.confine(&mut item)?,
                    Match::OnlyTarget => only_target.confine(&mut item)?,
                }
                items.push((item, data_type));
                Result::<_>::Ok(items.len() - 1)
            };
            let condition = condition.map(|it| add_item(it, truth.clone())).transpose()?;
            let (assigned, mut values) =
                (Insertion::new(stored.clone(), &columns)?, BTreeMap::new());
            assigned.check_width(given.len())?;
            for (value, &column, data_type) in
                itertools::izip!(given, &assigned.positions, assigned.column_types())
            {
                values.insert(
                    column,
                    (!is_default(&value)).then(|| add_item(value, data_type)).transpose()?,
                );
            }
            if let Some(privilege) = effect.privilege() {
                self.check_columns(table, who, privilege, &values.keys().copied().collect_vec())?;
            }
            if effect == Effect::Insert {
                (0..schema.fields().len()).for_each(|column| _ = values.entry(column).or_default());
            }
            // The rows that an `INSERT` proposes have their defaults already.
            if (verb, effect) != (Verb::Insert, Effect::Insert) {
                target.positions.retain(|column| values.get(column) != Some(&None));
            }
            actions.push(Action { rows, condition, effect, values });
        }

        if verb == Verb::Insert {
            for item in &mut returning {
                if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item
                {
                    only_target.confine(expr)?;
                }
            }
        }
        returning = match (verb, source_name, own_name) {
            (Verb::Insert | Verb::Update, _, Some(own)) if from.len() == 1 => {
                with_wildcards_of(&[own], returning)
            }
            (Verb::Merge, Some(source), Some(own)) => with_wildcards_of(&[source, own], returning),
            _ => returning,
        };
        let (items, item_types): (Vec<_>, _) = items.into_iter().unzip();
        let (has_join, mut query) = (from.len() > 1, query("SELECT 1")?);
        query.with = with;
        if let SetExpr::Select(select) = &mut *query.body {
            select.projection =
                items.into_iter().map(SelectItem::UnnamedExpr).chain(returning).collect();
            (select.from, select.selection) = (from, selection);
        }
        check_accepted(&Statement::Statement(Box::new(ast::Statement::Query(query.clone()))))?;
        Ok(Modification {
            verb,
            target,
            proposed,
            query,
            item_types,
            privileges,
            actions,
            has_join,
            arbiters,
        })
    }
}

impl Clause {
    fn new(rows: Match, effect: Effect) -> Self {
        Self { rows, effect, condition: None, columns: Vec::new(), values: Vec::new() }
    }

    fn update(assignments: Vec<Assignment>) -> Result<Self> {
        let mut clause = Self::new(Match::Both, Effect::Update);
        for Assignment { target, value } in assignments {
            let (names, values) = match target {
                AssignmentTarget::ColumnName(name) => (vec![name], vec![value]),
                AssignmentTarget::Tuple(names) => (names, values_of_row(value)?),
            };
            if names.len() != values.len() {
                return Err(syntax_error("number of columns does not match number of values"));
            }
            clause.columns.extend(names.iter().map(column_name).collect::<Result<Vec<_>>>()?);
            clause.values.extend(values);
        }
        match clause.columns.iter().duplicates().next().cloned() {
            Some(twice) => {
                Err(syntax_error(&format!("multiple assignments to same column \"{twice}\"")))
            }
            None => Ok(clause),
        }
    }
}

/// The right side of `SET (a, b) = …`.
fn values_of_row(row: Expr) -> Result<Vec<Expr>> {
    let values = match row {
        Expr::Tuple(values) => Some(values),
        Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. })
            if name.to_string().eq_ignore_ascii_case("row") =>
        {
            let value = |argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
                _ => None,
            };
            list.args.into_iter().map(value).collect()
        }
        _ => None,
    };
    values.ok_or_else(|| {
        Error::unsupported("this way of setting several columns")
            .with_hint("Put the query in FROM, and set each column to one of its columns.")
    })
}

fn of_update(mut update: ast::Update) -> Result<Parts> {
    use UpdateTableFromKind::{AfterSet, BeforeSet};
    // Beside `FROM`, a subquery with too many rows would pass for a join with several partners.
    if update.from.is_none() {
        for assignment in &mut update.assignments {
            join_subquery(assignment, &mut update.table)?;
        }
    }
    let others = update.from.into_iter().flat_map(|(AfterSet(tables) | BeforeSet(tables))| tables);
    Ok(Parts {
        verb: Verb::Update,
        from: [update.table].into_iter().chain(others).collect(),
        selection: update.selection,
        clauses: vec![Clause::update(update.assignments)?],
        returning: update.returning.unwrap_or_default(),
    })
}

/// Moves the query of a `SET (a, b) = (query)` into a join with the `table`, so that both get the same row of it.
fn join_subquery(
    Assignment { target, value }: &mut Assignment,
    table: &mut TableWithJoins,
) -> Result<()> {
    let (AssignmentTarget::Tuple(targets), Expr::Subquery(subquery)) = (target, &*value) else {
        return Ok(());
    };
    let items = subquery.body.as_select().map_or(&[][..], |select| &select.projection);
    let is_one_value = |it: &SelectItem| {
        matches!(it, SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. })
    };
    if items.is_empty() || !items.iter().all(is_one_value) {
        return Ok(());
    }
    let name = format!("__set {}", column_name(&targets[0])?);
    let columns =
        (0..items.len()).map(|at| Ident::with_quote('"', format!("{name} {at}"))).collect_vec();
    let alias = ast::TableAlias {
        explicit: true,
        name: Ident::with_quote('"', name),
        columns: columns
            .iter()
            .map(|it| ast::TableAliasColumnDef { name: it.clone(), data_type: None })
            .collect(),
        at: None,
    };
    let relation = TableFactor::Derived {
        lateral: true,
        subquery: subquery.clone(),
        alias: Some(alias),
        sample: None,
    };
    let join_operator =
        JoinOperator::Left(JoinConstraint::On(Expr::value(ast::Value::Boolean(true))));
    table.joins.push(ast::Join { relation, global: false, join_operator });
    *value = Expr::Tuple(columns.into_iter().map(Expr::Identifier).collect());
    Ok(())
}

fn of_delete(delete: ast::Delete) -> Parts {
    let (FromTable::WithFromKeyword(table) | FromTable::WithoutKeyword(table)) = delete.from;
    Parts {
        verb: Verb::Delete,
        from: table.into_iter().chain(delete.using.unwrap_or_default()).collect(),
        selection: delete.selection,
        clauses: vec![Clause::new(Match::Both, Effect::Delete)],
        returning: delete.returning.unwrap_or_default(),
    }
}

fn of_merge(merge: ast::Merge) -> Result<Parts> {
    let mut clauses = Vec::<Clause>::new();
    for ast::MergeClause { clause_kind, predicate, action, .. } in merge.clauses {
        let rows = match clause_kind {
            MergeClauseKind::Matched => Match::Both,
            MergeClauseKind::NotMatched | MergeClauseKind::NotMatchedByTarget => Match::OnlySource,
            MergeClauseKind::NotMatchedBySource => Match::OnlyTarget,
        };
        if clauses.iter().any(|earlier| earlier.rows == rows && earlier.condition.is_none()) {
            return Err(syntax_error(
                "unreachable WHEN clause specified after unconditional WHEN clause",
            ));
        }
        let clause = match action {
            MergeAction::Delete { .. } => Clause::new(rows, Effect::Delete),
            MergeAction::Update(update) => Clause::update(update.assignments)?,
            MergeAction::Insert(insert) => Clause {
                columns: insert.columns.iter().map(column_name).try_collect()?,
                values: match insert.kind {
                    MergeInsertKind::Values(values) => {
                        values.rows.into_iter().flat_map(|row| row.content).collect()
                    }
                    MergeInsertKind::Row => return Err(Error::unsupported("INSERT ROW")),
                },
                ..Clause::new(rows, Effect::Insert)
            },
        };
        let clause = if clause.columns == [DO_NOTHING] {
            Clause::new(rows, Effect::Nothing)
        } else {
            clause
        };
        clauses.push(Clause { rows, condition: predicate, ..clause });
    }
    let needs = |rows| clauses.iter().any(|it| it.rows == rows && it.effect != Effect::Nothing);
    let join_operator = match (needs(Match::OnlyTarget), needs(Match::OnlySource)) {
        (false, false) => JoinOperator::Inner,
        (false, true) => JoinOperator::Right,
        (true, false) => JoinOperator::Left,
        (true, true) => JoinOperator::FullOuter,
    }(JoinConstraint::On(*merge.on));
    let joins = vec![ast::Join { relation: merge.source, global: false, join_operator }];
    let returning = match merge.output {
        Some(OutputClause::Returning { select_items, .. }) => select_items,
        _ => Vec::new(),
    };
    let from = vec![TableWithJoins { relation: merge.table, joins }];
    Ok(Parts { verb: Verb::Merge, from, selection: None, clauses, returning })
}

/// The table also stands for the proposed rows, which take its place in the plan. So to read a column of
/// `excluded` takes the right to read the table's, as in PostgreSQL.
fn of_insert(
    insert: ast::Insert,
    into: &Insertion,
    arbiters: &mut Vec<Vec<usize>>,
) -> Result<Parts> {
    let ast::TableObject::TableName(name) = &insert.table else {
        return Err(Error::internal("INSERT names no table"));
    };
    let quoted = |name: &Ident| quote_identifier(&folded(name));
    let table = name.0.iter().filter_map(|part| part.as_ident()).map(quoted).join(".");
    let own = match &insert.table_alias {
        Some(alias) => quoted(&alias.alias),
        None => quote_identifier(&into.table.definition.full_name().name),
    };
    let mut sql = format!("SELECT 1 FROM {table} AS {own}");
    let mut clauses = vec![Clause::new(Match::OnlySource, Effect::Insert)];
    if let Some(OnInsert::OnConflict(ast::OnConflict { conflict_target, action })) = insert.on {
        *arbiters = match (&conflict_target, &action) {
            (Some(named), _) => vec![arbiter(named, into)?],
            (None, OnConflictAction::DoNothing) => into.layout.constraints.keys.clone(),
            (None, OnConflictAction::DoUpdate(_)) => {
                return Err(syntax_error(
                    "ON CONFLICT DO UPDATE requires inference specification or constraint name",
                )
                .with_hint("For example, ON CONFLICT (column_name)."));
            }
        };
        if let OnConflictAction::DoUpdate(update) = action {
            let columns = arbiters[0].iter().map(|&at| quote_identifier(into.field(at).name()));
            let equal = columns.map(|it| format!("{own}.{it} = excluded.{it}")).join(" AND ");
            sql += &format!(" RIGHT JOIN {table} AS excluded ON {equal}");
            clauses.push(Clause {
                condition: update.selection,
                ..Clause::update(update.assignments)?
            });
        }
    }
    let from = query(&sql)?.body.as_select().map(|select| select.from.clone()).unwrap_or_default();
    let returning = insert.returning.unwrap_or_default();
    Ok(Parts { verb: Verb::Insert, from, selection: None, clauses, returning })
}

/// The key that `ON CONFLICT` names.
fn arbiter(named: &ConflictTarget, into: &Insertion) -> Result<Vec<usize>> {
    let (constraints, table) = (&into.layout.constraints, into.table.definition.full_name().name);
    let mut keys = (0..).zip(&constraints.keys);
    let found = match named {
        ConflictTarget::Columns(columns) => {
            let columns = columns.iter().map(folded).unique().collect_vec();
            let wanted =
                Insertion::new((into.table.clone(), into.layout.clone()), &columns)?.positions;
            keys.find(|(_, key)| key.iter().sorted().eq(wanted.iter().sorted())).ok_or_else(|| {
                let message = "there is no unique or exclusion constraint matching the ON CONFLICT specification";
                Error::new(SqlState::INVALID_COLUMN_REFERENCE, message)
            })
        }
        ConflictTarget::OnConstraint(name) => {
            let wanted = column_name(name)?;
            let names =
                |key: &[usize]| key.iter().map(|&at| into.field(at).name().clone()).collect_vec();
            keys.find(|(at, key)| {
                let given = constraints.key_names.get(*at as usize).cloned().flatten();
                let is_primary = constraints.primary == Some(*at);
                given.unwrap_or_else(|| key_name(&table, &names(key), is_primary)) == wanted
            })
            .ok_or_else(|| {
                let message =
                    format!("constraint \"{wanted}\" for table \"{table}\" does not exist");
                Error::new(SqlState::UNDEFINED_OBJECT, message)
                    .with_hint("Name its columns: ON CONFLICT (a, b).")
            })
        }
    };
    found.map(|(_, key)| key.clone())
}

fn target_name(table: &mut TableFactor) -> Result<&mut ObjectName> {
    match table {
        TableFactor::Table { name, alias, args: None, sample: None, .. }
            if alias.as_ref().is_none_or(|it| it.columns.is_empty()) =>
        {
            Ok(name)
        }
        _ => Err(syntax_error("the table to change must be a name, perhaps with an alias")),
    }
}

/// The name by which expressions refer to an item of `FROM`.
fn name_in_scope(table: &TableFactor) -> Option<Ident> {
    use TableFactor::{Derived, Function, NestedJoin, Table, UNNEST};
    match table {
        Table { alias: None, name, .. } => name.0.last()?.as_ident().cloned(),
        Table { alias, .. }
        | Derived { alias, .. }
        | Function { alias, .. }
        | NestedJoin { alias, .. }
        | UNNEST { alias, .. } => Some(alias.as_ref()?.name.clone()),
        _ => None,
    }
}

/// Has each `*` stand for the columns of these `tables`, in their order.
fn with_wildcards_of(tables: &[Ident], items: Vec<SelectItem>) -> Vec<SelectItem> {
    let kinds = tables
        .iter()
        .map(|it| SelectItemQualifiedWildcardKind::ObjectName(vec![it.clone()].into()));
    let expanded = items.into_iter().flat_map(|item| match item {
        SelectItem::Wildcard(options) => {
            kinds.clone().map(|kind| SelectItem::QualifiedWildcard(kind, options.clone())).collect()
        }
        other => vec![other],
    });
    expanded.collect()
}

/// For an expression that sees only one side of the join, as those of `WHEN NOT MATCHED` see only the source.
#[derive(Clone, Copy)]
struct OneSide<'a> {
    /// Of the table. Only the names of its columns can be on both sides.
    schema: &'a Schema,
    visible: &'a Option<Ident>,
    hidden: &'a Option<Ident>,
    /// How many subqueries the visit is in. Those have names of their own, and are left alone.
    depth: usize,
}

impl OneSide<'_> {
    /// Qualifies the names that would be ambiguous, and refuses those of the other side.
    fn confine(mut self, expr: &mut Expr) -> Result<()> {
        expr.visit(&mut self).break_value().map_or(Ok(()), Err)
    }
}

impl VisitorMut for OneSide<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Error> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Error> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        match (&*expr, self.visible, self.hidden) {
            _ if self.depth > 0 => {}
            (Expr::Identifier(name), Some(table), _)
                if self.schema.index_of(&folded(name)).is_ok() =>
            {
                *expr = Expr::CompoundIdentifier(vec![
                    Ident { span: name.span, ..table.clone() },
                    name.clone(),
                ]);
            }
            (Expr::CompoundIdentifier(path), _, Some(table))
                if folded(&path[0]) == folded(table)
                    && self.schema.index_of(&folded(table)).is_err() =>
            {
                let message = format!(
                    "invalid reference to FROM-clause entry for table \"{}\"",
                    folded(table)
                );
                return ControlFlow::Break(Error::new(SqlState::UNDEFINED_TABLE, message));
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

fn syntax_error(message: &str) -> Error {
    Error::new(SqlState::SYNTAX_ERROR, message)
}
