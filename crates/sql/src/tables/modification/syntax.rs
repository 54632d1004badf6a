//! From a statement that changes rows to a `SELECT` of its expressions, and its actions.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use arrow::datatypes::{DataType, FieldRef, Schema};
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
use pivotwell_dialect::{
    BaseType, DO_NOTHING, INDEX_PREDICATE, RowUse, WHOLE_ROW, check_accepted, folded,
    quote_identifier,
};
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

/// What `ON CONFLICT` is about.
#[derive(Default)]
struct Conflict {
    keys: Vec<Vec<usize>>,
    /// Whether the statement names its one key, which takes the right to read it.
    is_named: bool,
    /// It chooses among partial indexes. Every key is of the whole table, so it is only checked.
    predicate: Option<Expr>,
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
        let (mut proposed, mut conflict) = (None, Conflict::default());
        let Parts { verb, mut from, selection, clauses, mut returning } = match statement {
            ast::Statement::Update(update) => of_update(update)?,
            ast::Statement::Delete(delete) => of_delete(delete),
            ast::Statement::Merge(merge) => of_merge(merge)?,
            ast::Statement::Insert(mut insert) => {
                let source = insert.source.take();
                let whole = ast::Insert { source, ..insert.clone() };
                let (insertion, _) = proposed.insert(self.insertion(with.clone(), whole, who)?);
                of_insert(insert, insertion, &mut conflict)?
            }
            _ => return Err(Error::internal("a statement changes no rows")),
        };
        let mut privileges = clauses.iter().filter_map(|it| it.effect.privilege()).collect_vec();
        privileges.extend(privileges.is_empty().then_some(Privilege::Select));
        let name = target_name(&mut from[0].relation)?;
        let stored = self.table_to_change(name, who, &privileges)?;
        let mut target = Insertion::new(stored.clone(), &[])?;
        let (table, schema) = (&stored.0, &stored.0.definition.schema);
        if proposed.as_ref().is_some_and(|it| it.0.table.version() != table.version()) {
            return Err(pivotwell_catalog::conflict(&table.definition.name));
        }
        if conflict.is_named {
            self.check_columns(table, who, Privilege::Select, &conflict.keys[0])?;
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
        if let Some(mut predicate) = conflict.predicate {
            only_target.confine(&mut predicate)?;
            items.push((predicate, truth.clone()));
        }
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
        if let SetExpr::Select(select) = &mut *query.body {
            mark_target(verb, &mut select.from[0]);
        }
        Ok(Modification {
            verb,
            target,
            proposed,
            query,
            item_types,
            privileges,
            actions,
            has_join,
            arbiters: conflict.keys,
            names_its_key: conflict.is_named,
        })
    }
}

/// Says which policies apply to the table that is changed.
fn mark_target(verb: Verb, TableWithJoins { relation, joins }: &mut TableWithJoins) {
    match verb {
        Verb::Update => RowUse::Update.mark(relation),
        Verb::Delete => RowUse::Delete.mark(relation),
        Verb::Insert => {
            RowUse::Proposed.mark(joins.first_mut().map_or(relation, |it| &mut it.relation))
        }
        Verb::Merge => {}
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
fn of_insert(insert: ast::Insert, into: &Insertion, conflict: &mut Conflict) -> Result<Parts> {
    let ast::TableObject::TableName(name) = &insert.table else {
        return Err(Error::internal("INSERT names no table"));
    };
    let quoted = |name: &Ident| quote_identifier(&folded(name));
    let table = name.0.iter().filter_map(|part| part.as_ident()).map(quoted).join(".");
    let alias = insert.table_alias.as_ref().map(|it| folded(&it.alias));
    let own_name = alias.clone().unwrap_or_else(|| into.table.definition.full_name().name);
    let own = quote_identifier(&own_name);
    // An alias would hide the schema in `yard.stock.n`.
    let mut sql = match alias {
        Some(_) => format!("SELECT 1 FROM {table} AS {own}"),
        None => format!("SELECT 1 FROM {table}"),
    };
    let mut clauses = vec![Clause::new(Match::OnlySource, Effect::Insert)];
    if let Some(OnInsert::OnConflict(ast::OnConflict { conflict_target, mut action })) = insert.on {
        let sets = |assignment: &Assignment, mark: &str| matches!(&assignment.target, AssignmentTarget::ColumnName(name) if column_name(name).is_ok_and(|it| it == mark));
        if let OnConflictAction::DoUpdate(update) = &mut action
            && update.assignments.len() > 1
            && sets(&update.assignments[0], INDEX_PREDICATE)
        {
            conflict.predicate = Some(update.assignments.remove(0).value);
            if sets(&update.assignments[0], DO_NOTHING) {
                if update.assignments.len() > 1 || update.selection.is_some() {
                    return Err(syntax_error("syntax error after DO NOTHING"));
                }
                action = OnConflictAction::DoNothing;
            }
        }
        if conflict.predicate.is_some() && conflict_target.is_none() {
            return Err(syntax_error("syntax error at or near \"WHERE\""));
        }
        conflict.is_named = conflict_target.is_some();
        conflict.keys = match (&conflict_target, &action) {
            (Some(named), _) => vec![arbiter(named, into)?],
            (None, OnConflictAction::DoNothing) => into.layout.constraints.keys.clone(),
            (None, OnConflictAction::DoUpdate(_)) => {
                return Err(syntax_error(
                    "ON CONFLICT DO UPDATE requires inference specification or constraint name",
                )
                .with_hint("For example, ON CONFLICT (column_name)."));
            }
        };
        if let OnConflictAction::DoUpdate(mut update) = action {
            let rows =
                WholeRows { schema: &into.table.definition.schema, own: &own_name, depth: 0 };
            update.selection.iter_mut().try_for_each(|it| rows.compare_fields(it))?;
            let columns =
                conflict.keys[0].iter().map(|&at| quote_identifier(into.field(at).name()));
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

/// Spells out `stock IS DISTINCT FROM excluded`, with which an upsert skips the rows that it would not change.
#[derive(Clone, Copy)]
struct WholeRows<'a> {
    schema: &'a Schema,
    /// The name that the statement has for its table.
    own: &'a str,
    /// How many subqueries the visit is in. Those have names of their own, and are left alone.
    depth: usize,
}

impl WholeRows<'_> {
    fn compare_fields(mut self, condition: &mut Expr) -> Result<()> {
        condition.visit(&mut self).break_value().map_or(Ok(()), Err)
    }

    /// The columns that `operand` stands for, if it is a whole row, and whether it is written `ROW(table.*)`.
    fn fields(&self, operand: &Expr) -> Option<(Expr, bool)> {
        let table = match operand {
            Expr::Nested(inner) => return self.fields(inner),
            Expr::Function(_) => {
                let [all @ Expr::CompoundIdentifier(_)] = &values_of_row(operand.clone()).ok()?[..]
                else {
                    return None;
                };
                return Some((self.fields(all)?.0, true));
            }
            Expr::Identifier(name) if self.schema.index_of(&folded(name)).is_err() => {
                std::slice::from_ref(name)
            }
            Expr::CompoundIdentifier(path) => {
                path.split_last().filter(|it| it.0.value == WHOLE_ROW)?.1
            }
            _ => return None,
        };
        let column = |it: &FieldRef| {
            Expr::CompoundIdentifier([table, &[Ident::with_quote('"', it.name())]].concat())
        };
        let is_known = [self.own, "excluded"].contains(&&*folded(table.last()?));
        is_known.then(|| (Expr::Tuple(self.schema.fields().iter().map(column).collect()), false))
    }
}

impl VisitorMut for WholeRows<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Error> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Error> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        use ast::BinaryOperator::{Eq, NotEq};
        let (left, right, differs, is_operator) = match &*expr {
            _ if self.depth > 0 => return ControlFlow::Continue(()),
            Expr::IsDistinctFrom(left, right) => (left, right, true, false),
            Expr::IsNotDistinctFrom(left, right) => (left, right, false, false),
            Expr::BinaryOp { left, op: op @ (Eq | NotEq), right } => {
                (left, right, *op == NotEq, true)
            }
            Expr::CompoundIdentifier(path)
                if path.last().is_some_and(|it| it.value == WHOLE_ROW) =>
            {
                return ControlFlow::Break(Error::unsupported("this use of a table's whole row"));
            }
            _ => return ControlFlow::Continue(()),
        };
        // To `=`, the NULLs of whole rows are equal. Those of two `ROW(…)`s are not.
        if let (Some((left, is_built)), Some((right, too))) =
            (self.fields(left), self.fields(right))
            && !(is_operator && is_built && too)
        {
            let test = if differs { Expr::IsDistinctFrom } else { Expr::IsNotDistinctFrom };
            *expr = test(left.into(), right.into());
        }
        ControlFlow::Continue(())
    }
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
