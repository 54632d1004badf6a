//! Whether a statement's answer would show a column, or a field, that its table has yet to gain.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use arrow::datatypes::{DataType, Schema};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{
    Expr, JoinConstraint, JoinOperator, Query, Select, SelectFlavor, SelectItem, TableAlias,
    TableFactor, TableWithJoins, Visitor,
};
use pivotwell_dialect::folded;
use pivotwell_formats::scan::Rules;
use pivotwell_visit::{Visit, visit_expressions, visit_relations};

/// What some statements take of their tables. It errs towards more.
#[derive(Default)]
pub(super) struct Wanted {
    /// There is a `*`, or something else that takes columns without their names.
    is_all: bool,
    names: HashSet<String>,
    /// By table, the bare names that would mean its column if it had one, and else mean something
    /// further out: those in a subquery that reads it, and those of `GROUP BY`.
    contested: HashMap<String, HashSet<String>>,
    /// How many expressions and `LATERAL`s enclose what is being visited.
    depth: usize,
}

impl Wanted {
    pub fn by(statements: &[Statement]) -> Self {
        let mut wanted = Self::default();
        for statement in statements {
            if let Statement::Statement(statement) = statement {
                wanted.is_all |= statement.visit(&mut wanted).is_break();
            }
        }
        wanted
    }

    pub fn can_grow(&self, table: &str, columns: &Schema) -> bool {
        let mut contested = self.contested.get(table).into_iter().flatten();
        let mut named = columns.fields().iter().filter(|it| self.names.contains(it.name()));
        self.is_all
            || named.any(|column| can_grow(column.data_type()) || Rules::of(column).is_untyped)
            || contested.any(|name| columns.fields().find(name).is_none())
    }

    /// Whether an expression may have been folded, for want of a type.
    pub fn names_untyped(&self, columns: &Schema) -> bool {
        let named = columns.fields().iter().filter(|it| self.names.contains(it.name()));
        let named = Schema::new(named.cloned().collect::<Vec<_>>());
        named
            .flattened_fields()
            .iter()
            .any(|it| it.data_type().is_null() || Rules::of(it).is_untyped)
    }

    /// The bare names in `clauses` may be columns of the tables in `from`.
    fn note_contested(&mut self, clauses: &impl Visit, from: &impl Visit) {
        let mut names = HashSet::new();
        let note = |expr: &Expr| {
            if let Expr::Identifier(name) = expr {
                names.insert(folded(name));
            }
            ControlFlow::<()>::Continue(())
        };
        let _ = visit_expressions(clauses, note);
        if names.is_empty() {
            return;
        }
        let _ = visit_relations(from, |table| {
            if let Some(table) = table.0.last().and_then(|it| it.as_ident()) {
                self.contested.entry(folded(table)).or_default().extend(names.iter().cloned());
            }
            ControlFlow::<()>::Continue(())
        });
    }
}

fn can_grow(data_type: &DataType) -> bool {
    match data_type {
        DataType::Null | DataType::Struct(_) => true,
        DataType::List(inner) | DataType::Map(inner, _) => can_grow(inner.data_type()),
        _ => false,
    }
}

fn has_natural_join(tables: &TableWithJoins) -> bool {
    use JoinOperator::*;
    tables.joins.iter().any(|join| match &join.join_operator {
        Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on)
        | FullOuter(on) | LeftSemi(on) | RightSemi(on) | LeftAnti(on) | RightAnti(on) => {
            *on == JoinConstraint::Natural
        }
        _ => false,
    })
}

fn break_if(takes_all: bool) -> ControlFlow<()> {
    if takes_all { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}

/// It breaks off where all columns are taken.
impl Visitor for Wanted {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        if self.depth > 0 {
            self.note_contested(&query.order_by, &query.body);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        match self.depth {
            0 => self.note_contested(&select.group_by, &select.from),
            _ => self.note_contested(select, &select.from),
        }
        let is_star = |item: &SelectItem| {
            matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..))
        };
        break_if(
            select.flavor == SelectFlavor::FromFirstNoSelect
                || select.projection.iter().any(is_star)
                || select.from.iter().any(has_natural_join),
        )
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<()> {
        self.depth += usize::from(matches!(table, TableFactor::Derived { lateral: true, .. }));
        let renames = |alias: &Option<TableAlias>| alias.iter().any(|it| !it.columns.is_empty());
        break_if(match table {
            TableFactor::Table { alias, args: None, .. } => renames(alias),
            TableFactor::NestedJoin { table_with_joins, alias } => {
                renames(alias) || has_natural_join(table_with_joins)
            }
            TableFactor::Pivot { .. } | TableFactor::Unpivot { .. } => true,
            _ => false,
        })
    }

    fn post_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<()> {
        self.depth -= usize::from(matches!(table, TableFactor::Derived { lateral: true, .. }));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        self.depth += 1;
        match expr {
            Expr::Identifier(name) => self.names.extend([folded(name)]),
            Expr::CompoundIdentifier(path) => self.names.extend(path.iter().map(folded)),
            // These can take a table's whole row.
            Expr::Function(call) if pivotwell_dialect::builds_json(call) => {
                return ControlFlow::Break(());
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}
