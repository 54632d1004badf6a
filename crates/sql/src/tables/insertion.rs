//! `INSERT`: makes a query yield a table's columns, in their order and their types.
//!
//! Values are converted as PostgreSQL assigns them. Text may become anything, as a literal may.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::DFSchema;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Projection, cast, ident, lit,
};
use datafusion::scalar::ScalarValue;
use datafusion::sql::sqlparser::ast::{self, Insert, SetExpr, TableObject, Value};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use itertools::Itertools;
use pivotwell_catalog::{
    Layout, Need, Principal, Privilege, RelationKind, Rounding, Table, TableDefinition, conflict,
};
use pivotwell_dialect::{BaseType, Json, SqlType, cut_to, iceberg_partition};
use pivotwell_dialect::{
    FIT_DIGITS, FIT_LENGTH, FIT_SCALE, PROVISIONAL, TO_CHARACTER, folded, is_plain_numeric,
    padded_width, printed, provisional_type, quote_identifier, rounded_time, to_error,
    written_cast, written_in,
};
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::constraints::KeyCheck;
use super::creation::query;
use super::ddl::written_name;
use super::iceberg::PartitionKey;
use super::remote::{Question, RemoteTables};
use super::{Tables, constraints};

/// The id of a table that is being created.
pub(super) const UNSAVED: i64 = 0;

/// A table that takes rows, without its statistics.
#[derive(Serialize, Deserialize)]
pub(super) struct InsertionTarget {
    pub table: Table,
    pub layout: Layout,
    /// Set if it is Iceberg's.
    pub partition_keys: Option<Vec<PartitionKey>>,
}

pub struct Insertion {
    pub table: Arc<Table>,
    pub layout: Layout,
    /// For each column of the query, the table's column that it fills.
    pub(super) positions: Vec<usize>,
    /// The statement names them, so the query must have them all.
    are_listed: bool,
    /// The cells of `VALUES` that say `DEFAULT`, by their row and their column.
    defaulted: HashSet<(usize, usize)>,
    /// Set if the table is Iceberg's.
    partition_keys: Option<Vec<PartitionKey>>,
}

impl Tables {
    /// A table that can be written to. It may wait for the catalog.
    pub fn stored_table(&self, name: &str) -> Result<(Arc<Table>, Layout)> {
        let found = self.0.catalog.table_with_layout(name)?;
        let (table, layout) = found.ok_or_else(|| pivotwell_catalog::undefined_table(name))?;
        table.definition.check_readable()?;
        Ok((table, layout.ok_or_else(|| not_stored(name))?))
    }
}

fn not_stored(name: &str) -> Error {
    Error::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a stored table")).with_hint(
        "Only a table that CREATE TABLE made can be changed. Iceberg's also take INSERT.",
    )
}

impl RemoteTables {
    /// An insertion, and the query for its rows. `with` stands before the word `INSERT`.
    pub fn insertion(
        &self,
        with: Option<ast::With>,
        insert: Insert,
        who: &Principal,
    ) -> Result<(Insertion, Box<ast::Query>)> {
        let TableObject::TableName(name) = &insert.table else {
            return Err(Error::internal("INSERT names no table"));
        };
        let names: Vec<_> = insert.columns.iter().map(column_name).try_collect()?;
        let mut insertion = self.insertion_over(name, &names, who, insert.overwrite)?;
        let mut source = insert.source.map_or_else(|| query("VALUES (DEFAULT)"), Ok)?;
        insertion.prepare_values(&mut source);
        if with.is_some() && source.with.is_some() {
            let inner = std::mem::replace(&mut source, query("SELECT 1")?);
            *source.body = SetExpr::Query(inner);
        }
        source.with = with.or(source.with);
        Ok((insertion, source))
    }

    /// Fails unless `who` may fill these `columns`, or all if there are none.
    pub fn insertion_into(
        &self,
        table: &ast::ObjectName,
        columns: &[String],
        who: &Principal,
    ) -> Result<Insertion> {
        self.insertion_over(table, columns, who, false)
    }

    fn insertion_over(
        &self,
        table: &ast::ObjectName,
        columns: &[String],
        who: &Principal,
        overwrites: bool,
    ) -> Result<Insertion> {
        let privileges = &[Privilege::Insert, Privilege::Truncate][..1 + usize::from(overwrites)];
        let fetch = |name: &str| {
            let target: InsertionTarget =
                self.ask(Question::ToInsertInto { table: name.into(), overwrites })?;
            Ok((target.table.id, target))
        };
        let insertion =
            Insertion::of_target(self.authorized(table, who, privileges, &fetch)?, columns)?;
        if overwrites && !insertion.is_into_iceberg() {
            return Err(Error::unsupported("INSERT OVERWRITE of a stored table")
                .with_hint("Use TRUNCATE and INSERT in one transaction."));
        }
        self.check_columns(&insertion.table, who, Privilege::Insert, &insertion.positions)?;
        Ok(insertion)
    }

    /// Fails unless `who` has each of the `privileges` on some column of it.
    pub(super) fn table_to_change(
        &self,
        table: &ast::ObjectName,
        who: &Principal,
        privileges: &[Privilege],
    ) -> Result<(Arc<Table>, Layout)> {
        let fetch = |name: &str| self.stored_table(name).map(|it| (it.0.id, it));
        self.authorized(table, who, privileges, &fetch)
    }

    /// `fetch` gets the table's full name, and also returns the id of what it has found.
    fn authorized<T>(
        &self,
        table: &ast::ObjectName,
        who: &Principal,
        privileges: &[Privilege],
        fetch: &dyn Fn(&str) -> Result<(i64, T)>,
    ) -> Result<T> {
        self.discover(who, &written_name(table)?)?;
        let directory = self.directory()?;
        let relation = directory.find_rows(who, &written_name(table)?)?;
        for privilege in privileges {
            directory.authorize(who, relation, Need::OnSomeColumn(*privilege))?;
        }
        relation.check_changeable()?;
        let name = directory.name_of(relation).to_string();
        let RelationKind::Table(id) = relation.kind else { return Err(not_stored(&name)) };
        match fetch(&name)? {
            (found, fetched) if found == id => Ok(fetched),
            // Another table has taken the name since the directory was sent.
            _ if self.look_again()? => self.authorized(table, who, privileges, fetch),
            _ => Err(conflict(&name)),
        }
    }

    /// Fails unless `who` has the `privilege` on the columns at these `positions`.
    pub(super) fn check_columns(
        &self,
        table: &Table,
        who: &Principal,
        privilege: Privilege,
        positions: &[usize],
    ) -> Result<()> {
        let directory = self.directory()?;
        let relation = directory.relation(&table.definition.full_name())?;
        let granted = directory.granted_columns(who, relation, privilege);
        let mut names = positions.iter().map(|&at| table.definition.schema.field(at).name());
        if granted.is_some_and(|granted| !names.all(|it| granted.contains(it))) {
            directory.authorize(who, relation, Need::Privilege(privilege))?;
        }
        Ok(())
    }
}

impl Insertion {
    /// With no `columns`, a query fills the table's first ones.
    pub fn new((table, layout): (Arc<Table>, Layout), columns: &[String]) -> Result<Self> {
        let (name, schema) = (&table.definition.name, &table.definition.schema);
        if let Some(twice) = columns.iter().duplicates().next() {
            return Err(Error::duplicate_column(twice));
        }
        let position = |column: &String| {
            let message = format!("column \"{column}\" of table \"{name}\" does not exist");
            schema.index_of(column).map_err(|_| Error::new(SqlState::UNDEFINED_COLUMN, message))
        };
        let positions = match columns.is_empty() {
            true => (0..schema.fields().len()).collect(),
            false => columns.iter().map(position).try_collect()?,
        };
        Ok(Self {
            layout,
            positions,
            are_listed: !columns.is_empty(),
            table,
            defaulted: HashSet::new(),
            partition_keys: None,
        })
    }

    pub(super) fn of_target(target: InsertionTarget, columns: &[String]) -> Result<Self> {
        let InsertionTarget { table, layout, partition_keys } = target;
        Ok(Self { partition_keys, ..Self::new((table.into(), layout), columns)? })
    }

    pub fn is_into_iceberg(&self) -> bool {
        self.partition_keys.is_some()
    }

    /// The [assigned](Self::assign) `rows`, followed by the keys of their partitions, and sorted by those.
    pub fn partitioned(&self, rows: LogicalPlan) -> Result<LogicalPlan> {
        let Some(keys @ [_, ..]) = self.partition_keys.as_deref() else { return Ok(rows) };
        let values = pivotwell_dialect::algebra::columns(rows.schema());
        let name = |at| format!("partition {at}");
        let computed = keys.iter().enumerate().map(|(at, key)| {
            let value = values[key.column].clone();
            iceberg_partition(value, &key.transform, key.is_whole).alias(name(at))
        });
        let all = values.iter().cloned().chain(computed).collect_vec();
        let sorted = LogicalPlanBuilder::from(rows)
            .project(all)
            .and_then(|it| it.sort_by((0..keys.len()).map(|at| ident(name(at))).collect_vec()));
        sorted.and_then(LogicalPlanBuilder::build).map_err(to_error)
    }

    /// Into all columns of a table that is being created.
    pub fn into_new(definition: TableDefinition, layout: Layout) -> Self {
        let positions = (0..definition.schema.fields().len()).collect();
        let table = Table::new(UNSAVED, definition, Default::default());
        Self {
            table: Arc::new(table),
            layout,
            positions,
            are_listed: true,
            defaulted: HashSet::new(),
            partition_keys: None,
        }
    }

    /// Whether its table is being created.
    pub fn is_into_new(&self) -> bool {
        self.table.id == UNSAVED
    }

    /// Of the columns that the query fills, in its order.
    pub fn column_types(&self) -> Vec<(DataType, BaseType)> {
        let fields = self.positions.iter().map(|&at| self.field(at));
        fields.map(|it| (provisional_type(it.data_type()), SqlType::of(it).base)).collect()
    }

    pub(super) fn field(&self, position: usize) -> &Field {
        self.table.definition.schema.field(position)
    }

    /// The columns that the query fills, in its order.
    pub fn columns(&self) -> Arc<Schema> {
        Arc::new(Schema::new(self.positions.iter().map(|&at| self.field(at).clone()).collect_vec()))
    }

    /// Notes the cells of `VALUES` that say `DEFAULT`, and gives each parameter its column's type.
    pub fn prepare_values(&mut self, source: &mut ast::Query) {
        let SetExpr::Values(values) = source.body.as_mut() else { return };
        for (at, &position) in self.positions.iter().enumerate() {
            let spelled = spelled_column(self.field(position));
            for (row, cells) in values.rows.iter_mut().enumerate() {
                let Some(cell) = cells.get_mut(at) else { continue };
                if is_default(cell) {
                    self.defaulted.insert((row, at));
                    *cell = ast::Expr::value(Value::Null);
                } else if let Some(data_type) = spelled.clone().filter(|_| is_parameter(cell)) {
                    let expr = Box::new(std::mem::replace(cell, ast::Expr::value(Value::Null)));
                    let kind = ast::CastKind::Cast;
                    *cell = ast::Expr::Cast { kind, expr, data_type, array: false, format: None };
                }
            }
        }
        // A single row is a select list, in which a call can yield rows.
        if let [cells] = &values.rows[..]
            && cells.iter().any(pivotwell_dialect::yields_rows)
            && let Ok(SetExpr::Select(mut select)) = query("SELECT 1").map(|it| *it.body)
        {
            select.projection = cells.iter().cloned().map(ast::SelectItem::UnnamedExpr).collect();
            *source.body = SetExpr::Select(select);
        }
    }

    /// The defaults that a query of so many columns leaves to be filled in, with their positions.
    fn needed_defaults(&self, given: usize) -> impl Iterator<Item = (usize, &str)> {
        let defaulted: HashSet<_> = self.defaulted.iter().map(|&(_, at)| at).collect();
        let filled = self.positions.iter().take(given).enumerate();
        let filled: HashSet<_> =
            filled.filter(|it| !defaulted.contains(&it.0)).map(|it| it.1).collect();
        let rules = self.layout.rules.iter().enumerate().filter(move |it| !filled.contains(&it.0));
        rules.filter_map(|(position, rule)| Some((position, rule.default.as_deref()?)))
    }

    /// A query for the defaults that a source of so many columns needs, if it needs any.
    pub fn defaults(&self, given: usize) -> Result<Option<Box<ast::Query>>> {
        let needed = self.needed_defaults(given);
        let list = needed.map(|(_, sql)| format!("({sql})")).join(", ");
        (!list.is_empty()).then(|| query(&format!("SELECT {list}"))).transpose()
    }

    /// The value of each of the [`defaults`](Self::defaults), by its column's position.
    pub(super) fn default_values(
        &self,
        given: usize,
        plan: Option<LogicalPlan>,
    ) -> Result<HashMap<usize, Expr>> {
        let Some(mut plan) = plan else { return Ok(HashMap::new()) };
        if let Some(zone) = &self.layout.constraints.conversions.zone {
            plan = written_in(plan, zone).map_err(to_error)?;
        }
        match plan {
            LogicalPlan::Projection(select) if select.input.inputs().is_empty() => {
                let positions = self.needed_defaults(given).map(|(position, _)| position);
                Ok(positions.zip(select.expr.into_iter().map(Expr::unalias)).collect())
            }
            _ => Err(Error::unsupported("a DEFAULT of several rows")),
        }
    }

    /// A query for the table's rows, if new ones must not have their keys. It has the table's name in
    /// plans, and is not to be resolved, since whoever may insert need not be allowed to read.
    pub fn existing_rows(&self) -> Result<Option<Box<ast::Query>>> {
        let is_needed = self.table.id != UNSAVED && !self.layout.constraints.keys.is_empty();
        let name = quote_identifier(&self.table.definition.name);
        is_needed.then(|| query(&format!("SELECT * FROM {name}"))).transpose()
    }

    /// Fails unless a source of so many columns fits.
    pub(super) fn check_width(&self, given: usize) -> Result<()> {
        let wanted = self.positions.len();
        if given > wanted || given < wanted && self.are_listed {
            let message = match given > wanted {
                true => "INSERT has more expressions than target columns",
                false => "INSERT has more target columns than expressions",
            };
            return Err(Error::new(SqlState::SYNTAX_ERROR, message));
        }
        Ok(())
    }

    /// `source` and the [`defaults`](Self::defaults) are plans as written. So is the result, which has all
    /// of the table's columns.
    pub fn assign(
        &self,
        source: LogicalPlan,
        defaults: Option<LogicalPlan>,
    ) -> Result<LogicalPlan> {
        let given = source.schema().fields().len();
        self.check_width(given)?;
        let defaults = self.default_values(given, defaults)?;
        let default = |position| defaults.get(&position).cloned().unwrap_or(lit(ScalarValue::Null));
        let source = self.convert_all(source, default)?;
        let mut values = Vec::new();
        for position in 0..self.table.definition.schema.fields().len() {
            let value = match self.positions[..given].iter().position(|&filled| filled == position)
            {
                Some(at) => Expr::from(source.schema().qualified_field(at)),
                None => self.convert(default(position), source.schema(), position)?,
            };
            values.push(self.fit_length(value, position).alias(format!("assigned {position}")));
        }
        Projection::try_new(values, Arc::new(source)).map(LogicalPlan::Projection).map_err(to_error)
    }

    /// The [assigned](Self::assign) `rows`, which fail if they repeat a key of their own or of the
    /// [`existing`](Self::existing_rows) rows.
    pub fn check_keys(
        &self,
        rows: LogicalPlan,
        existing: Option<LogicalPlan>,
    ) -> Result<LogicalPlan> {
        let values = pivotwell_dialect::algebra::columns(rows.schema());
        let checked = self.layout.constraints.keys.iter().try_fold(rows, |rows, key| {
            constraints::unique(rows, self.key_check(key, &values), (existing.as_ref(), key), None)
        });
        checked.map_err(to_error)
    }

    /// For new rows that have these `values`, one for each column.
    pub(super) fn key_check(&self, key: &[usize], values: &[Expr]) -> KeyCheck {
        let parts = key.iter().map(|&at| values[at].clone()).collect();
        let names = key.iter().map(|&at| self.field(at).name()).join(", ");
        KeyCheck { parts, names, is_stored: None, is_new: None }
    }

    /// A new value of a column, as an expression that reads that column must see it.
    pub(super) fn as_declared(&self, value: Expr, position: usize) -> Expr {
        match SqlType::of(self.field(position)) {
            own if matches!(own.base, BaseType::Varchar | BaseType::Name | BaseType::Byte) => {
                pivotwell_dialect::with_type(value, own)
            }
            _ => value,
        }
    }

    /// A [converted](Self::convert) value, held to the length of its column.
    pub(super) fn fit_length(&self, value: Expr, position: usize) -> Expr {
        let value = match self.layout.constraints.lengths.get(position) {
            Some(&Some(most)) => FIT_LENGTH.call(vec![value, lit(i64::from(most))]),
            _ => value,
        };
        match padded_width(self.field(position)) {
            Some(width) => TO_CHARACTER.call(vec![value, lit(i64::from(width))]),
            None => value,
        }
    }

    /// [Converts](Self::convert) a value that a statement gives, if its type can be assigned to the column.
    pub(super) fn convert_given(
        &self,
        value: Expr,
        input: &DFSchema,
        position: usize,
    ) -> Result<Expr> {
        let value = pivotwell_dialect::without_dimensions(value, self.field(position).data_type());
        check_assignable(&value.get_type(input).map_err(to_error)?, self.field(position))?;
        self.convert(value, input, position)
    }

    /// Converts each value where it is written, so that no other row has a say in its type.
    fn convert_all(
        &self,
        source: LogicalPlan,
        default: impl Fn(usize) -> Expr,
    ) -> Result<LogicalPlan> {
        let assigned = |value: Expr, (row, at): (usize, usize), input: &DFSchema| {
            let position = self.positions[at];
            if self.defaulted.contains(&(row, at)) {
                return self.convert(default(position), input, position);
            }
            self.convert_given(value, input, position)
        };
        let (values, input) = match source {
            LogicalPlan::Values(mut node) => {
                let no_columns = DFSchema::empty();
                for (row, cells) in node.values.iter_mut().enumerate() {
                    for (at, cell) in cells.iter_mut().enumerate() {
                        *cell = assigned(std::mem::take(cell), (row, at), &no_columns)?;
                    }
                }
                return pivotwell_dialect::values(node.values).map_err(to_error);
            }
            _ if self.defaulted.iter().any(|(row, _)| *row > 0) => {
                let message = "DEFAULT is not allowed in VALUES with ORDER BY or LIMIT";
                return Err(Error::new(SqlState::SYNTAX_ERROR, message));
            }
            LogicalPlan::Projection(select) => (select.expr, select.input),
            rows => (rows.schema().iter().map(Expr::from).collect(), Arc::new(rows)),
        };
        let values = values.into_iter().enumerate().map(|(at, value)| {
            Ok(assigned(value.unalias(), (0, at), input.schema())?.alias(format!("given {at}")))
        });
        let values = values.collect::<Result<_>>()?;
        Projection::try_new(values, input).map(LogicalPlan::Projection).map_err(to_error)
    }

    /// A value in its column's type. It is rounded only to a scale that was declared.
    pub(super) fn convert(&self, value: Expr, input: &DFSchema, position: usize) -> Result<Expr> {
        let wanted = self.field(position).data_type();
        let value = if wanted.is_string() { printed(value, input) } else { value };
        let rounding = self
            .layout
            .constraints
            .conversions
            .roundings
            .get(position)
            .copied()
            .unwrap_or_default();
        Ok(match rounding {
            _ if padded_width(self.field(position)) == Some(0) => {
                // A cast would take off the spaces.
                let is_alike =
                    value.get_type(input).is_ok_and(|own| own.is_nested() == wanted.is_nested());
                let value = if is_alike { value } else { cast(value, wanted.clone()) };
                TO_CHARACTER.call(vec![value, lit(0_i64)])
            }
            _ if let base @ (BaseType::Name | BaseType::Byte) =
                SqlType::of(self.field(position)).base =>
            {
                let texts = written_cast(value, wanted.clone());
                cast(cut_to(base, texts, wanted.is_nested()), wanted.clone())
            }
            Rounding::To(decimals) if wanted.is_temporal() => {
                rounded_time(cast(value, wanted.clone()), decimals).map_err(to_error)?
            }
            Rounding::To(scale) => {
                written_cast(cast(value, DataType::Decimal128(38, scale)), wanted.clone())
            }
            Rounding::Within { precision, scale } => {
                let exact = written_cast(value, wanted.clone());
                let digits = [precision, scale].map(|it| lit(i64::from(it)));
                PROVISIONAL.call(vec![FIT_DIGITS.call([exact].into_iter().chain(digits).collect())])
            }
            Rounding::Never if wanted.is_decimal() => {
                FIT_SCALE.call(vec![value, lit(ScalarValue::try_from(wanted).map_err(to_error)?)])
            }
            _ => written_cast(value, wanted.clone()),
        })
    }
}

pub(super) fn column_name(name: &ast::ObjectName) -> Result<String> {
    match &name.0[..] {
        [ast::ObjectNamePart::Identifier(name)] => Ok(folded(name)),
        _ => Err(Error::unsupported(format!("assigning to {name}"))),
    }
}

pub(super) fn is_default(cell: &ast::Expr) -> bool {
    matches!(cell, ast::Expr::Identifier(word) if word.quote_style.is_none() && folded(word) == "default")
}

fn is_parameter(cell: &ast::Expr) -> bool {
    match cell {
        ast::Expr::UnaryOp { expr, .. } | ast::Expr::Nested(expr) => is_parameter(expr),
        ast::Expr::Value(literal) => matches!(literal.value, Value::Placeholder(_)),
        _ => false,
    }
}

/// The type that a parameter has if it is stored in this column.
fn spelled_column(column: &Field) -> Option<ast::DataType> {
    match SqlType::of(column).base {
        _ if !column.data_type().is_string() => spelled(column.data_type()),
        BaseType::Byte => parse_type("\"char\""),
        own => parse_type(own.name()),
    }
}

fn parse_type(name: &str) -> Option<ast::DataType> {
    Parser::new(&GenericDialect).try_with_sql(name).and_then(|mut it| it.parse_data_type()).ok()
}

fn spelled(data_type: &DataType) -> Option<ast::DataType> {
    use DataType::*;
    let name = match data_type {
        Boolean => "BOOLEAN",
        Int16 => "SMALLINT",
        Int32 => "INTEGER",
        Int64 => "BIGINT",
        Float32 => "REAL",
        Float64 => "DOUBLE PRECISION",
        Decimal128(..) => "NUMERIC",
        _ if is_plain_numeric(data_type) => "NUMERIC",
        Utf8View => "TEXT",
        Date32 => "DATE",
        Time64(_) => "TIME",
        Interval(_) => "INTERVAL",
        Timestamp(_, None) => "TIMESTAMP",
        Timestamp(_, Some(_)) => "TIMESTAMPTZ",
        _ if *data_type == pivotwell_dialect::UUID => "UUID",
        _ if Json::of(data_type) == Some(Json::Text) => "JSON",
        _ if Json::of(data_type) == Some(Json::Binary) => "JSONB",
        _ => return None,
    };
    parse_type(name)
}

fn check_assignable(given: &DataType, column: &Field) -> Result<()> {
    let (given, wanted) = (&provisional_type(given), &provisional_type(column.data_type()));
    if let Some(lost) = lost_field(given, wanted) {
        let message = format!("column \"{}\" has no field \"{lost}\"", column.name());
        return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
    }
    if is_assignable(given, wanted) {
        return Ok(());
    }
    let name = |it: &DataType| {
        spelled(it).map_or_else(|| it.to_string(), |it| it.to_string()).to_lowercase()
    };
    let message = format!(
        "column \"{}\" is of type {} but expression is of type {}",
        column.name(),
        name(wanted),
        name(given)
    );
    Err(Error::new(SqlState::DATATYPE_MISMATCH, message).with_hint("Cast the expression."))
}

fn is_assignable(given: &DataType, wanted: &DataType) -> bool {
    use DataType::*;
    match (given, wanted) {
        _ if given.is_null() || given.is_string() || wanted.is_string() => true,
        (Dictionary(_, values), _) => is_assignable(values, wanted),
        (List(own) | LargeList(own) | FixedSizeList(own, _), List(other)) => {
            is_assignable(own.data_type(), other.data_type())
        }
        (Struct(own), Struct(others)) => own.iter().all(|own| {
            others
                .find(own.name())
                .is_none_or(|(_, it)| is_assignable(own.data_type(), it.data_type()))
        }),
        (Date32 | Timestamp(..), Date32 | Timestamp(..))
        | (Timestamp(..) | Interval(_) | Time32(_) | Time64(_), Time32(_) | Time64(_))
        | (Interval(_) | Duration(_) | Time32(_) | Time64(_), Interval(_) | Duration(_)) => true,
        _ => {
            std::mem::discriminant(given) == std::mem::discriminant(wanted)
                || given.is_numeric() && wanted.is_numeric()
                || given.is_binary() && wanted.is_binary()
                || given.is_nested() && wanted.is_nested()
        }
    }
}

/// A struct is cast by the names of its fields, which would drop one that the column lacks.
fn lost_field<'t>(given: &'t DataType, wanted: &DataType) -> Option<&'t str> {
    use DataType::{FixedSizeList, LargeList, List, Map, Struct};
    match (given, wanted) {
        _ if Json::of(given).is_some() && Json::of(wanted).is_some() => None,
        (Struct(given), Struct(wanted)) => {
            given.iter().find_map(|own| match wanted.find(own.name()) {
                Some((_, other)) => lost_field(own.data_type(), other.data_type()),
                None => Some(own.name()),
            })
        }
        (List(own) | LargeList(own) | FixedSizeList(own, _), List(other)) => {
            lost_field(own.data_type(), other.data_type())
        }
        (Map(own, _), Map(other, _)) => match (own.data_type(), other.data_type()) {
            (Struct(own), Struct(other)) => {
                own.iter().zip(other).find_map(|(a, b)| lost_field(a.data_type(), b.data_type()))
            }
            _ => None,
        },
        _ => None,
    }
}
