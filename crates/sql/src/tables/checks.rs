//! `CHECK`: how a statement gives one, how it follows its columns, and how a write keeps it.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::common::TableReference;
use datafusion::datasource::empty::EmptyTable;
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{self, ColumnOption, CreateTable, Ident, TableConstraint};
use futures::FutureExt;
use itertools::Itertools;
use pivotwell_catalog::Check;
use pivotwell_dialect::algebra::{columns, project, replace};
use pivotwell_dialect::{CHECK_ROW, folded, quote_name, session_state, to_error, written_in};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_visit::{visit_expressions, visit_expressions_mut};

use super::Insertion;
use super::constraints::only_if;
use super::creation::query;
use super::defaults::reads_as;

const CHECKED: &str = "checked";

/// Those of a new table. Each that has no name yet has an empty one.
pub fn of(create: &CreateTable, origin: &str) -> Result<Vec<Check>> {
    let options = create.columns.iter().flat_map(|it| &it.options);
    let of_columns = options.filter_map(|it| match &it.option {
        ColumnOption::Check(check) => Some((check, it.name.as_ref())),
        _ => None,
    });
    let of_table = create.constraints.iter().filter_map(|it| match it {
        TableConstraint::Check(check) => Some((check, None)),
        _ => None,
    });
    let enforced = of_columns.chain(of_table).filter(|(it, _)| it.enforced != Some(false));
    let checks = enforced.map(|(check, name)| {
        let name = name.or(check.name.as_ref()).map(folded).unwrap_or_default();
        Ok(Check { name, condition: printed(&check.expr)?, origin: origin.into() })
    });
    checks.collect()
}

/// Adds one to those of a `table`, and names it as PostgreSQL would.
pub fn add(all: &mut Vec<Check>, mut check: Check, table: &str) -> Result<()> {
    let is_taken = |name: &String| all.iter().any(|it| it.name == *name);
    if is_taken(&check.name) {
        let message =
            format!("constraint \"{}\" for relation \"{table}\" already exists", check.name);
        return Err(Error::new(SqlState::DUPLICATE_OBJECT, message));
    } else if check.name.is_empty() {
        let stem = match &checked_columns(&check)[..] {
            [only] => format!("{table}_{only}_check"),
            _ => format!("{table}_check"),
        };
        let mut names = [stem.clone()].into_iter().chain((1..).map(|it| format!("{stem}{it}")));
        check.name = names.find(|it| !is_taken(it)).unwrap_or_default();
    }
    all.push(check);
    Ok(())
}

/// The names that it reads.
pub fn checked_columns(check: &Check) -> Vec<String> {
    let mut names = Vec::new();
    if let Ok(condition) = parsed(check) {
        let _: ControlFlow<()> = visit_expressions(&condition, |part| {
            names.extend(match part {
                ast::Expr::Identifier(name) => Some(folded(name)),
                ast::Expr::CompoundIdentifier(path) => path.first().map(folded),
                _ => None,
            });
            ControlFlow::Continue(())
        });
    }
    names.into_iter().unique().collect()
}

pub fn rename_column(check: &mut Check, column: &str, to: &str) -> Result<()> {
    let mut condition = parsed(check)?;
    let _: ControlFlow<()> = visit_expressions_mut(&mut condition, |part| {
        let name = match part {
            ast::Expr::Identifier(name) => Some(name),
            ast::Expr::CompoundIdentifier(path) => path.first_mut(),
            _ => None,
        };
        if let Some(name) = name.filter(|it| folded(it) == column) {
            *name = if quote_name(to) == to { Ident::new(to) } else { Ident::with_quote('"', to) };
        }
        ControlFlow::Continue(())
    });
    printed(&condition).map(|it| check.condition = it)
}

fn parsed(check: &Check) -> Result<ast::Expr> {
    let query = query(&format!("SELECT 1 WHERE {}", check.condition))?;
    let condition = query.body.as_select().and_then(|it| it.selection.clone());
    condition.ok_or_else(|| Error::internal("a check has no condition"))
}

/// The parser's printing of a tree does not always read back as that tree.
fn printed(condition: &ast::Expr) -> Result<String> {
    let search = visit_expressions(condition, |part| match part {
        ast::Expr::Subquery(_) | ast::Expr::InSubquery { .. } | ast::Expr::Exists { .. } => {
            ControlFlow::Break("a subquery in CHECK")
        }
        ast::Expr::Value(it) if matches!(it.value, ast::Value::Placeholder(_)) => {
            ControlFlow::Break("a parameter in CHECK")
        }
        _ => ControlFlow::Continue(()),
    });
    match condition.to_string() {
        _ if let Some(what) = search.break_value() => Err(Error::unsupported(what)),
        text if reads_as(&text, condition) => Ok(text),
        text => Err(Error::unsupported(format!("CHECK ({text})"))),
    }
}

/// The binder may give its columns provisional types.
fn is_one_table(rows: &LogicalPlan) -> bool {
    match rows {
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
            is_one_table(rows.inputs()[0])
        }
        _ => matches!(rows, LogicalPlan::TableScan(_)),
    }
}

impl Insertion {
    /// Of each check, over the table's columns. It fails if one is no condition on them.
    pub fn conditions(&self) -> Result<Vec<Expr>> {
        if self.layout.checks.is_empty() {
            return Ok(Vec::new());
        }
        let (state, empty) =
            (session_state(), EmptyTable::new(self.table.definition.schema.clone()));
        let public = state.schema_for_ref(TableReference::bare(CHECKED)).map_err(to_error)?;
        public.register_table(CHECKED.into(), Arc::new(empty)).map_err(to_error)?;
        let condition = |Check { condition, origin, .. }: &Check| {
            let query = query(&format!("SELECT 1 FROM {CHECKED} WHERE {condition}"))?;
            let statement = Statement::Statement(ast::Statement::Query(query).into());
            let plan = pivotwell_dialect::plan(&state, statement).now_or_never();
            let plan = plan.ok_or_else(|| Error::internal("an empty table was waited for"))?;
            let plan = plan.map_err(Error::unlocated)?;
            pivotwell_dialect::optimize(&state, plan.clone()).map_err(Error::unlocated)?;
            match written_in(plan, origin).map_err(to_error)?.inputs()[..] {
                [LogicalPlan::Filter(it)] if is_one_table(&it.input) => Ok(it.predicate.clone()),
                _ => Err(Error::unsupported(format!("CHECK ({condition})"))),
            }
        };
        self.layout.checks.iter().map(condition).collect()
    }

    /// The column that carries the checks of a row. Of a plain one, nothing is known that their call could hide.
    pub(super) fn carrier(&self) -> usize {
        let mut types = self.table.definition.schema.fields().iter().map(|it| it.data_type());
        types.position(|it| it.is_integer() || it.is_temporal()).unwrap_or(0)
    }

    /// `rows`, which fail if they break a check. The table's columns are theirs from `first` on. If only some
    /// rows are stored, `is_stored` says which.
    pub fn check_rows(
        &self,
        rows: LogicalPlan,
        first: usize,
        is_stored: Option<&Expr>,
    ) -> Result<LogicalPlan> {
        let (conditions, table) = (self.conditions()?, &self.table.definition);
        if conditions.is_empty() {
            return Ok(rows);
        }
        let all = columns(rows.schema());
        let value = |part: &Expr| {
            let at = table.schema.index_of(&part.try_as_col()?.name).ok()?;
            Some(self.as_declared(all[first + at].clone(), at))
        };
        let at = first + self.carrier();
        let mut carrier = all[at].clone();
        for (check, condition) in self.layout.checks.iter().zip(conditions) {
            let holds = replace(condition, value).and_then(|it| only_if(is_stored, it));
            let (table, name) = (table.full_name().name, &check.name);
            let message =
                format!("new row for relation \"{table}\" violates check constraint \"{name}\"");
            carrier = CHECK_ROW.call(vec![carrier, holds.map_err(to_error)?, lit(message)]);
        }
        let mut items = all.clone();
        items[at] = carrier.alias(rows.schema().field(at).name());
        project(rows, items).map_err(to_error)
    }
}
