//! `CREATE TABLE`, with columns, a query or both. Either way a query says what the columns are.

mod in_iceberg;

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, IntervalUnit, Schema, TimeUnit};
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use datafusion::sql::sqlparser::ast::{
    self, ColumnDef, ColumnOption, CreateTable, CreateTableOptions, SqlOption,
};
use pivotwell_catalog::{
    Check, ColumnRule, Constraints, Layout, QualifiedName, Rounding, TableDefinition,
};
use pivotwell_dialect::{
    BaseType, Modifier, SqlType, declared_types, folded, has_dimensions, with_dimensions,
};
use pivotwell_protocol::{Error, Result, SqlState};

pub use self::in_iceberg::take_partitioning;
use super::constraints::Keys;
use super::ddl::count;
use super::defaults::Written;
use super::schema::column_type;
use pivotwell_dialect::{holds_plain_numeric, plain_numeric};

const DEFAULT_COPIES: usize = 2;

pub struct Creation {
    pub name: String,
    pub if_not_exists: bool,
    pub replace: bool,
    /// If the statement says.
    pub copies: Option<usize>,
    /// Those that the statement lists, if it does.
    columns: Vec<(String, ColumnRule)>,
    keys: Vec<Vec<usize>>,
    key_names: Vec<Option<String>>,
    /// The position of the primary key among them.
    primary: Option<u32>,
    checks: Vec<Check>,
    origin: String,
}

/// Where a new table's columns and rows come from.
pub enum Source {
    Query(Box<ast::Query>),
    /// `columns` is there only for its types. The `rows` are converted to them.
    Listed {
        columns: Box<ast::Query>,
        rows: Option<Box<ast::Query>>,
    },
}

impl Creation {
    /// `text` is that of the statement, and `origin` says where and when it was written.
    pub fn of(
        mut create: CreateTable,
        name: &QualifiedName,
        text: &str,
        origin: &str,
    ) -> Result<(Self, Source)> {
        check_clauses(&create)?;
        let Keys { unique, primary: primary_key } = super::constraints::of(&create)?;
        let (keys, key_names): (Vec<_>, _) = unique.into_iter().unzip();
        let mut written = Written::new(text)?;
        let columns = create.columns.iter().enumerate().map(|(position, column)| {
            let (name, mut rule) = (folded(&column.name), rule(column, &mut written)?);
            rule.required |= primary_key.contains(&position);
            Ok((name, rule))
        });
        let mut checks = Vec::new();
        for check in super::checks::of(&create, origin)? {
            super::checks::add(&mut checks, check, &name.name)?;
        }
        let creation = Self {
            checks,
            name: name.to_string(),
            if_not_exists: create.if_not_exists,
            replace: create.or_replace,
            copies: copies(&create.table_options)?,
            columns: columns.collect::<Result<_>>()?,
            primary: keys.iter().position(|key| *key == primary_key).map(|at| at as u32),
            keys,
            key_names,
            origin: origin.into(),
        };
        let listed = Some(&create.columns).filter(|columns| !columns.is_empty());
        let source = match (listed.map(|it| creation.no_rows(it)).transpose()?, create.query.take())
        {
            (Some(columns), rows) => Source::Listed { columns, rows },
            (None, Some(rows)) => Source::Query(rows),
            (None, None) => return Err(Error::unsupported("a table without columns")),
        };
        Ok((creation, source))
    }

    /// A query with these columns. Planning it also checks their defaults.
    fn no_rows(&self, columns: &[ColumnDef]) -> Result<Box<ast::Query>> {
        let values = columns.iter().zip(&self.columns).map(|(column, (_, rule))| {
            format!("CAST(({}) AS {})", rule.default.as_deref().unwrap_or("NULL"), column.data_type)
        });
        query(&format!("SELECT {}", values.collect::<Vec<_>>().join(", ")))
    }

    /// `query` is its plan as written, and `columns` has the names and the types of its result.
    pub fn define(
        &self,
        query: &LogicalPlan,
        columns: &Schema,
        replaced: Option<Layout>,
    ) -> Result<(TableDefinition, Layout)> {
        let (mut fields, mut rules) = (Vec::new(), Vec::new());
        let mut constraints = Constraints {
            keys: self.keys.clone(),
            primary: self.primary,
            key_names: self.key_names.clone(),
            ..Constraints::default()
        };
        constraints.conversions.zone = Some(self.origin.clone());
        let types = columns.fields().iter().zip(declared_types(query));
        for (position, (field, declared)) in types.enumerate() {
            let listed = self.columns.get(position).cloned();
            let (name, rule) =
                listed.unwrap_or_else(|| (field.name().clone(), ColumnRule::default()));
            if fields.iter().any(|earlier: &Field| *earlier.name() == name) {
                return Err(Error::duplicate_column(&name));
            }
            if declared.base == BaseType::ZonedTime {
                return Err(Error::unsupported("storing a time with time zone")
                    .with_hint("Store now(), or cast it to time or text."));
            }
            let is_json =
                matches!(field.data_type(), DataType::Struct(it) if it.find("__json").is_some());
            if is_json && self.keys.iter().any(|key| key.contains(&position)) {
                let message = format!("\"{name}\" cannot be in a key, since json has no equality");
                return Err(Error::new(SqlState::UNDEFINED_OBJECT, message).with_hint("Use jsonb."));
            }
            let stored = stored_type(&name, field.data_type())?;
            let declared = as_enforced(declared, field.data_type());
            let stored = match declared.modifier {
                Modifier::None => at_full_precision(&stored),
                _ => stored,
            };
            constraints.lengths.push(declared.length().filter(|_| declared.base.is_text()));
            constraints.conversions.roundings.push(rounding(declared, &stored));
            let stored = declared.mark(Field::new(&name, stored, true));
            let is_array = has_dimensions(query.schema().field(position));
            fields.push(if is_array { with_dimensions(stored) } else { stored });
            rules.push(rule);
        }
        let definition = TableDefinition::stored(self.name.clone(), Arc::new(Schema::new(fields)));
        // Unless it is told to, a replacement never has fewer copies than the table before it.
        let before = replaced.map_or(0, |it| it.copies);
        let copies = self.copies.unwrap_or(before.max(DEFAULT_COPIES));
        let fields = pivotwell_catalog::Fields::numbered(rules.len());
        let (checks, lineage) = (self.checks.clone(), Layout::new_lineage());
        Ok((
            definition,
            Layout { copies, rules, constraints, fields, checks, lineage, ..Layout::default() },
        ))
    }
}

/// The type that a stored column is held to, if its values come in this Arrow type.
fn as_enforced(declared: SqlType, held: &DataType) -> SqlType {
    let is_array = held.is_nested() && *held != plain_numeric();
    match declared.base {
        BaseType::Unknown => BaseType::Text.into(),
        // No write checks the length of an array's items, or rounds them beyond what their Arrow type does.
        base if is_array && (base.is_text() || rounding(declared, held) != Rounding::ByType) => {
            base.into()
        }
        _ => declared,
    }
}

fn rounding(declared: SqlType, stored: &DataType) -> Rounding {
    match (declared.base, declared.modifier) {
        (_, Modifier::Digits { precision, scale }) if holds_plain_numeric(stored) => {
            Rounding::Within { precision, scale }
        }
        // A negative scale is stored as 0.
        (_, Modifier::Digits { scale: scale @ ..0, .. }) => Rounding::To(scale as i8),
        (BaseType::Time | BaseType::Interval, Modifier::Length(decimals)) => {
            Rounding::To(decimals as i8)
        }
        _ => Rounding::ByType,
    }
}

/// With a plain `numeric` for each decimal, and microseconds in each timestamp, at any depth.
fn at_full_precision(data_type: &DataType) -> DataType {
    let inner = |it: &FieldRef| {
        Arc::new(Field::clone(it).with_data_type(at_full_precision(it.data_type())))
    };
    match data_type {
        DataType::List(item) => DataType::List(inner(item)),
        DataType::Map(entries, is_sorted) => DataType::Map(inner(entries), *is_sorted),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(inner).collect()),
        DataType::Timestamp(TimeUnit::Second | TimeUnit::Millisecond, zone) => {
            DataType::Timestamp(TimeUnit::Microsecond, zone.clone())
        }
        exact if exact.is_decimal() => plain_numeric(),
        other => other.clone(),
    }
}

/// Refuses all that other systems allow here, rather than ignore it.
fn check_clauses(create: &CreateTable) -> Result<()> {
    if create.or_replace && create.if_not_exists {
        return Err(Error::unsupported("OR REPLACE together with IF NOT EXISTS"));
    }
    let understood = CreateTableBuilder::new(create.name.clone())
        .or_replace(create.or_replace)
        .temporary(create.temporary)
        .global(create.global.filter(|_| create.temporary))
        .on_commit(
            create.on_commit.filter(|it| create.temporary && *it == ast::OnCommit::PreserveRows),
        )
        .if_not_exists(create.if_not_exists)
        .columns(create.columns.clone())
        .constraints(create.constraints.clone())
        .table_options(create.table_options.clone())
        .query(create.query.clone());
    match understood.build().to_string() == create.to_string() {
        true => Ok(()),
        false => Err(Error::unsupported("this form of CREATE TABLE").with_hint(
            "Write CREATE TABLE t (columns) or CREATE TABLE t AS query. Either takes WITH (copies = n).",
        )),
    }
}

fn copies(options: &CreateTableOptions) -> Result<Option<usize>> {
    let options = match options {
        CreateTableOptions::None => &[][..],
        CreateTableOptions::With(options) => options,
        other => return Err(Error::unsupported(other.to_string())),
    };
    let invalid = |message| {
        Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
            .with_hint("A stored table takes WITH (copies = n), where n is 1 or more.")
    };
    options.iter().try_fold(None, |_, option| match option {
        SqlOption::KeyValue { key, value } if folded(key) == "copies" => {
            let copies = count("copies", value).ok().filter(|&copies| copies > 0);
            copies
                .map(|it| Some(it as usize))
                .ok_or_else(|| invalid(format!("invalid copies: {value}")))
        }
        _ => Err(invalid(format!("unrecognized parameter \"{option}\""))),
    })
}

/// Its keys are among the [constraints](super::constraints).
fn rule(column: &ColumnDef, written: &mut Written) -> Result<ColumnRule> {
    let mut rule = ColumnRule::default();
    for option in column.options.iter().map(|definition| &definition.option) {
        match option {
            ColumnOption::NotNull => rule.required = true,
            ColumnOption::Default(value) => rule.default = Some(written.default(value)?),
            ColumnOption::Null
            | ColumnOption::Check(_)
            | ColumnOption::PrimaryKey(_)
            | ColumnOption::Unique(_)
            | ColumnOption::ForeignKey(_) => {}
            other => return Err(Error::unsupported(format!("the column option {other}"))),
        }
    }
    Ok(rule)
}

pub(super) fn query(sql: &str) -> Result<Box<ast::Query>> {
    match pivotwell_dialect::parse_unlocated(sql).map_err(Error::unlocated)?.pop() {
        Some(Statement::Statement(statement)) => match *statement {
            ast::Statement::Query(query) => Ok(query),
            _ => Err(Error::internal(format!("{sql} is no query"))),
        },
        _ => Err(Error::internal(format!("{sql} is no query"))),
    }
}

fn stored_type(column: &str, data_type: &DataType) -> Result<DataType> {
    fn fits_parquet(data_type: &DataType) -> bool {
        match data_type {
            DataType::Interval(IntervalUnit::MonthDayNano) | DataType::Union(..) => false,
            DataType::List(item) | DataType::Map(item, _) => fits_parquet(item.data_type()),
            DataType::Struct(fields) => {
                !fields.is_empty() && fields.iter().all(|it| fits_parquet(it.data_type()))
            }
            _ => true,
        }
    }
    match column_type(data_type) {
        DataType::Null => Ok(DataType::Utf8View),
        interval @ DataType::Interval(IntervalUnit::MonthDayNano) => Ok(interval),
        stored if fits_parquet(&stored) => Ok(stored),
        other => Err(Error::unsupported(format!("storing column \"{column}\" of type {other}"))
            .with_hint(
                "Parquet has no such type. An interval can be stored in a column of its own.",
            )),
    }
}
