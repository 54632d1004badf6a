//! `ALTER TABLE` for columns and keys. It yields the table's new definition.
//!
//! Files know their columns by ids, so adding, dropping, renaming and widening one leaves them as they are.
//! For anything else it also yields a query that writes all rows again, which checks the new constraints as
//! any other write does.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::sql::sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use datafusion::sql::sqlparser::ast::{
    self, AlterColumnOperation, AlterTableOperation, ColumnDef, Ident, TableConstraint,
};
use itertools::Itertools;
use pivotwell_catalog::{
    Alterations, Altered, Check, Clustering, ColumnRule, Constraints, Conversions, Directory,
    DirectoryChange, Fields, Layout, QualifiedName, RelationEntry, Rounding, TableDefinition,
};
use pivotwell_dialect::{BaseType, SqlType, folded, quote_identifier};
use pivotwell_protocol::{Error, Result, SqlState};

use super::checks::{self, checked_columns};
use super::constraints::Keys;
use super::creation::query;

pub struct Alteration {
    pub name: QualifiedName,
    /// As it was.
    layout: Layout,
    /// Its files cannot stay as they are, or their rows must be checked.
    pub rewrites: bool,
    /// The time zone and the instant in which the defaults were written.
    origin: Option<String>,
    columns: Vec<AlteredColumn>,
    keys: Vec<AlteredKey>,
    checks: Vec<Check>,
    cluster_by: Vec<String>,
    /// What the directory must follow.
    changes: Vec<DirectoryChange>,
}

struct AlteredColumn {
    field: Field,
    rule: ColumnRule,
    length: Option<u32>,
    rounding: Rounding,
    /// In SQL, over the table's old columns.
    value: String,
    /// Its position before. `None` if it is added.
    source: Option<usize>,
    /// It has other values than before.
    is_computed: bool,
    /// What an added column is in the present rows, as one value.
    initial: Option<RecordBatch>,
}

struct AlteredKey {
    columns: Vec<String>,
    is_primary: bool,
    /// Set if it was given one.
    name: Option<String>,
    /// Whether an index in the directory holds that name, rather than the table's layout.
    has_index: bool,
}

impl Alteration {
    /// Begins with the table of this `entry` as it is.
    pub fn new(
        directory: &Directory,
        entry: &RelationEntry,
        table: &TableDefinition,
        layout: &Layout,
    ) -> Self {
        let (columns, mut keys) = take_apart(table, layout, |name, _| quote_identifier(name));
        for (named, index) in directory.indexes_of(entry.id).filter(|(_, it)| it.is_unique) {
            let key = keys
                .iter_mut()
                .rfind(|it| it.columns == index.columns && !it.is_primary && it.name.is_none());
            if let Some(key) = key {
                (key.name, key.has_index) = (Some(named.name.clone()), true);
            }
        }
        let (name, origin) = (table.full_name(), layout.constraints.conversions.zone.clone());
        // A scan is told such names one a line.
        let rewrites =
            layout.fields.names_without_ids().flatten().any(|it| it.contains(['\n', '\r']));
        let cluster_by = layout
            .clustering
            .columns
            .iter()
            .map(|&at| table.schema.field(at).name().clone())
            .collect();
        Self {
            name,
            layout: layout.clone(),
            rewrites,
            origin,
            columns,
            keys,
            checks: layout.checks.clone(),
            cluster_by,

            changes: Vec::new(),
        }
    }

    pub fn has_column(&self, name: &Ident) -> bool {
        self.position(name).is_ok()
    }

    /// A statement that would create a table with only this column.
    pub fn table_of(column: &ColumnDef) -> ast::CreateTable {
        CreateTableBuilder::new(Ident::new("added").into()).columns(vec![column.clone()]).build()
    }

    /// Adds the column of [such a table](Self::table_of). The present rows get its default: this `value`, if
    /// it is the same for all and they may have it.
    pub fn add_column(
        &mut self,
        table: &TableDefinition,
        layout: &Layout,
        value: Option<RecordBatch>,
    ) -> Result<()> {
        self.rewrites |= value.is_none();
        let (columns, keys) =
            take_apart(table, layout, |_, rule| rule.default.clone().unwrap_or("NULL".into()));
        for column in columns {
            self.check_free(column.field.name())?;
            self.take_origin(&column, &layout.constraints.conversions.zone)?;
            self.columns.push(AlteredColumn {
                source: None,
                is_computed: true,
                initial: value.clone(),
                ..column
            });
        }
        keys.into_iter().try_for_each(|key| self.add_key(key))
    }

    /// Those of a `table` that has nothing else but a new column or a new constraint.
    pub fn add_checks(&mut self, table: &ast::CreateTable, origin: &str) -> Result<()> {
        for check in checks::of(table, origin)? {
            checks::add(&mut self.checks, check, &self.name.name)?;
            self.rewrites = true;
        }
        Ok(())
    }

    /// Gives a column the type that it has in [such a table](Self::table_of).
    pub fn change_type(
        &mut self,
        name: &Ident,
        table: &TableDefinition,
        layout: &Layout,
    ) -> Result<()> {
        let (at, (mut typed, _)) =
            (self.position(name)?, take_apart(table, layout, |_, _| String::new()));
        let (old, new) = (
            &mut self.columns[at],
            typed.pop().ok_or_else(|| Error::internal("a type has no column"))?,
        );
        if !new.holds_as_they_are(old) {
            (self.rewrites, old.is_computed) = (true, true);
        }
        self.rewrites |=
            self.checks.iter().any(|it| checked_columns(it).contains(old.field.name()));
        (old.field, old.length, old.rounding) =
            (new.field.with_name(old.field.name()), new.length, new.rounding);
        Ok(())
    }

    /// A table has one time zone and one instant for the texts in all its defaults.
    fn take_origin(&mut self, new: &AlteredColumn, origin: &Option<String>) -> Result<()> {
        let may_read_a_time = |it: &AlteredColumn| {
            let is_one_text = |sql: &str| {
                sql.starts_with('\'') && sql.ends_with('\'') && sql.matches('\'').count() == 2
            };
            let holds_times =
                it.field.data_type().is_temporal() || it.field.data_type().is_nested();
            it.rule
                .default
                .as_ref()
                .is_some_and(|sql| sql.contains(['\'', '$']) && (holds_times || !is_one_text(sql)))
        };
        if may_read_a_time(new) {
            if self.columns.iter().any(may_read_a_time) && self.origin != *origin {
                return Err(Error::unsupported(
                    "adding a second default whose text may be a date or a time",
                )
                .with_hint(
                    "Give all columns at once, with CREATE OR REPLACE TABLE t (columns) AS query.",
                ));
            }
            self.origin.clone_from(origin);
        }
        Ok(())
    }

    /// Any operation but those with a type, which has to be planned.
    pub fn apply(&mut self, operation: &AlterTableOperation) -> Result<()> {
        use AlterTableOperation::*;
        match operation {
            DropColumn { has_column_keyword: _, column_names, if_exists, drop_behavior: _ } => {
                for name in column_names {
                    if !if_exists || self.has_column(name) {
                        self.drop_column(name)?;
                    }
                }
            }
            RenameColumn { old_column_name, new_column_name } => {
                self.rename_column(old_column_name, folded(new_column_name))?
            }
            AlterColumn { column_name, op } => {
                let (at, name) = (self.position(column_name)?, folded(column_name));
                let rule = &mut self.columns[at].rule;
                match op {
                    AlterColumnOperation::SetNotNull => {
                        self.rewrites |= !std::mem::replace(&mut rule.required, true)
                    }
                    AlterColumnOperation::DropNotNull
                        if self
                            .keys
                            .iter()
                            .any(|it| it.is_primary && it.columns.contains(&name)) =>
                    {
                        return Err(invalid(format!("column \"{name}\" is in a primary key")));
                    }
                    AlterColumnOperation::DropNotNull => rule.required = false,
                    AlterColumnOperation::DropDefault => rule.default = None,
                    _ => return Err(unsupported(operation)),
                }
            }
            AddConstraint { constraint, not_valid: false } => self.add_constraint(constraint)?,
            DropConstraint { if_exists, name, drop_behavior: _ } => {
                match self.checks.iter().position(|it| it.name == folded(name)) {
                    Some(at) => drop(self.checks.remove(at)),
                    None => self.drop_key(&folded(name), *if_exists)?,
                }
            }
            _ => return Err(unsupported(operation)),
        }
        Ok(())
    }

    fn drop_column(&mut self, name: &Ident) -> Result<()> {
        let column = self.columns.remove(self.position(name)?).field.name().clone();
        self.cluster_by.retain(|it| *it != column);
        self.keys.retain(|key| !key.columns.contains(&column));
        self.checks.retain(|it| !checked_columns(it).contains(&column));
        self.changes.push(DirectoryChange::FollowColumn {
            table: self.name.clone(),
            column,
            to: None,
        });
        Ok(())
    }

    fn rename_column(&mut self, name: &Ident, to: String) -> Result<()> {
        let (at, column) = (self.position(name)?, folded(name));
        self.check_free(&to)?;
        self.columns[at].field.set_name(&to);
        self.checks.iter_mut().try_for_each(|it| checks::rename_column(it, &column, &to))?;
        let in_keys =
            self.keys.iter_mut().flat_map(|key| &mut key.columns).chain(&mut self.cluster_by);
        in_keys.filter(|it| **it == column).for_each(|it| it.clone_from(&to));
        self.changes.push(DirectoryChange::FollowColumn {
            table: self.name.clone(),
            column,
            to: Some(to),
        });
        Ok(())
    }

    fn add_constraint(&mut self, constraint: &TableConstraint) -> Result<()> {
        let untyped = |it: &AlteredColumn| ColumnDef {
            name: Ident::with_quote('"', it.field.name()),
            data_type: ast::DataType::Unspecified,
            options: vec![],
        };
        let table = CreateTableBuilder::new(Ident::new("altered").into())
            .columns(self.columns.iter().map(untyped).collect());
        let Keys { unique, primary } =
            super::constraints::of(&table.constraints(vec![constraint.clone()]).build())?;
        primary.iter().for_each(|&at| self.columns[at].rule.required = true);
        for (key, name) in unique {
            let columns = key.iter().map(|&at| self.columns[at].field.name().clone()).collect_vec();
            let has_index = name.is_some() && matches!(constraint, TableConstraint::Unique(_));
            let index = |name| DirectoryChange::CreateIndex {
                name,
                table: self.name.clone(),
                columns: columns.clone(),
                is_unique: true,
            };
            self.changes.extend(name.clone().filter(|_| has_index).map(index));
            self.add_key(AlteredKey { columns, is_primary: key == primary, name, has_index })?;
        }
        Ok(())
    }

    fn add_key(&mut self, key: AlteredKey) -> Result<()> {
        if key.is_primary && self.keys.iter().any(|it| it.is_primary) {
            return Err(invalid(format!(
                "multiple primary keys for table \"{}\" are not allowed",
                self.name
            )));
        }
        self.keys.push(key);
        self.rewrites = true;
        Ok(())
    }

    fn drop_key(&mut self, name: &str, if_exists: bool) -> Result<()> {
        let own_name = |it: &AlteredKey| {
            it.name.clone().unwrap_or_else(|| key_name(&self.name.name, &it.columns, it.is_primary))
        };
        let Some(at) = self.keys.iter().position(|it| own_name(it) == name) else {
            let message =
                format!("constraint \"{name}\" of relation \"{}\" does not exist", self.name);
            return if if_exists {
                Ok(())
            } else {
                Err(Error::new(SqlState::UNDEFINED_OBJECT, message))
            };
        };
        let AlteredKey { name, has_index, .. } = self.keys.remove(at);
        let index = name.filter(|_| has_index).map(|it| QualifiedName::new(&self.name.schema, &it));
        self.changes.extend(index.map(DirectoryChange::DropIndex));
        Ok(())
    }

    fn position(&self, name: &Ident) -> Result<usize> {
        let name = folded(name);
        self.columns.iter().position(|it| *it.field.name() == name).ok_or_else(|| {
            let message = format!("column \"{name}\" of relation \"{}\" does not exist", self.name);
            Error::new(SqlState::UNDEFINED_COLUMN, message)
        })
    }

    fn check_free(&self, name: &str) -> Result<()> {
        let message = || format!("column \"{name}\" of relation \"{}\" already exists", self.name);
        let is_free = self.columns.iter().all(|it| it.field.name() != name);
        is_free.then_some(()).ok_or_else(|| Error::new(SqlState::DUPLICATE_COLUMN, message()))
    }

    /// The query for the table's rows, with its new columns.
    pub fn rows(&self) -> Result<Box<ast::Query>> {
        let values = self.columns.iter().map(|it| &it.value).join(", ");
        query(&format!("SELECT {values} FROM {}", self.name.to_sql()))
    }

    /// Their positions. The others keep their values.
    pub fn added_columns(&self) -> Vec<usize> {
        self.columns.iter().positions(|it| it.is_computed).collect()
    }

    pub fn finish(self) -> Result<(Altered, Layout)> {
        if self.columns.is_empty() {
            return Err(Error::unsupported("a table without columns"));
        }
        let sources = self.columns.iter().map(|it| it.source).collect_vec();
        let ids = self.layout.fields.altered(sources.iter().copied());
        let position = |name: &String| self.columns.iter().position(|it| it.field.name() == name);
        let keys =
            self.keys.iter().map(|key| key.columns.iter().filter_map(position).collect()).collect();
        let clustered = self.cluster_by.iter().filter_map(position).collect_vec();
        let (clustering, alterations) = match self.rewrites {
            true => (Clustering { columns: clustered, level: 1 }, Alterations::default()),
            false => (self.clustering(clustered)?, self.alterations(&ids)?),
        };
        let primary = self.keys.iter().position(|it| it.is_primary).map(|at| at as u32);
        let key_names = self.keys.into_iter().map(|it| it.name.filter(|_| !it.has_index)).collect();
        let (fields, rules, lengths, roundings): (Vec<_>, Vec<_>, _, _) = self
            .columns
            .into_iter()
            .map(|it| (it.field, it.rule, it.length, it.rounding))
            .multiunzip();
        let conversions = Box::new(Conversions { roundings, zone: self.origin });
        let layout = Layout {
            copies: self.layout.copies,
            fields: ids,
            lineage: self.layout.lineage,
            rules,
            clustering,
            alterations,
            checks: self.checks,
            constraints: Constraints { keys, lengths, conversions, primary, key_names },
        };
        let definition =
            TableDefinition::stored(self.name.to_string(), Arc::new(Schema::new(fields)));
        Ok((Altered { definition, sources, changes: self.changes }, layout))
    }

    /// Sorted files stay in the order of these `columns`, unless one of the former ones has gone.
    fn clustering(&self, columns: Vec<usize>) -> Result<Clustering> {
        let mut layout = self.layout.clone();
        if columns.len() < layout.clustering.columns.len() {
            layout.cluster_by(&columns)?;
        }
        Ok(Clustering { columns, ..layout.clustering })
    }

    fn alterations(&self, ids: &Fields) -> Result<Alterations> {
        let mut alterations = self.layout.alterations.clone();
        if self.layout.fields.ids().any(|old| !ids.ids().contains(&old)) {
            alterations.last_drop = alterations.version + 1;
        }
        alterations.initial_values.retain(|old, _| ids.ids().contains(old));
        for (column, id) in self.columns.iter().zip(ids.ids()) {
            if let Some(value) =
                column.initial.as_ref().filter(|it| it.column(0).logical_null_count() == 0)
            {
                alterations.set_initial_value(id, value)?;
            }
        }
        Ok(alterations)
    }
}

impl AlteredColumn {
    /// Whether each value of the `old` column is one of this too, and the bounds of its files still hold.
    fn holds_as_they_are(&self, old: &Self) -> bool {
        use DataType::*;
        let is_text =
            |it: &Self| matches!(SqlType::of(&it.field).base, BaseType::Text | BaseType::Varchar);
        let is_as_long = self.length.is_none_or(|new| old.length.is_some_and(|old| old <= new));
        self.rounding == old.rounding
            && is_as_long
            && match (old.field.data_type(), self.field.data_type()) {
                (Int16, Int32 | Int64) | (Int32, Int64) | (Float32, Float64) => true,
                (Decimal128(fewer, scale), Decimal128(more, same)) => {
                    fewer <= more && scale == same
                }
                (from, to) if from == to && to.is_string() && is_text(old) && is_text(self) => true,
                (from, to) => {
                    from == to
                        && old.field.metadata() == self.field.metadata()
                        && old.length == self.length
                }
            }
    }
}

/// What PostgreSQL calls a key that was given no name.
pub fn key_name(table: &str, columns: &[String], is_primary: bool) -> String {
    if is_primary { format!("{table}_pkey") } else { format!("{table}_{}_key", columns.join("_")) }
}

/// `value` gives [`AlteredColumn::value`], from a column's name and rule.
fn take_apart(
    table: &TableDefinition,
    layout: &Layout,
    value: impl Fn(&str, &ColumnRule) -> String,
) -> (Vec<AlteredColumn>, Vec<AlteredKey>) {
    let Constraints { keys, lengths, conversions, primary, key_names } = &layout.constraints;
    let columns =
        table.schema.fields().iter().zip(&layout.rules).enumerate().map(|(at, (field, rule))| {
            AlteredColumn {
                field: Field::clone(field),
                rule: rule.clone(),
                length: lengths.get(at).copied().flatten(),
                rounding: conversions.roundings.get(at).copied().unwrap_or_default(),
                value: value(field.name(), rule),
                source: Some(at),
                is_computed: false,
                initial: None,
            }
        });
    let keys = keys.iter().zip(0..).map(|(key, at)| {
        let columns = key.iter().map(|&column| table.schema.field(column).name().clone()).collect();
        let name = key_names.get(at as usize).cloned().flatten();
        AlteredKey { columns, is_primary: *primary == Some(at), name, has_index: false }
    });
    (columns.collect(), keys.collect())
}

fn invalid(message: String) -> Error {
    Error::new(SqlState::INVALID_TABLE_DEFINITION, message)
}

pub(super) fn unsupported(operation: &AlterTableOperation) -> Error {
    Error::unsupported(format!("ALTER TABLE … {operation}")).with_hint(
        "ALTER TABLE can add, drop and rename columns, change their types, and add and drop keys, CHECK and NOT NULL. In a statement \
         of its own it can RENAME TO, SET SCHEMA, change the OWNER, or SET (retention = …).",
    )
}
