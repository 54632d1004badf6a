//! The statements that change the catalog. Each is on disk when its transaction has committed.

use std::future::Future;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::sql::sqlparser::ast::{
    AlterTable, AlterTableOperation, Analyze, Expr, Ident, ObjectName, SqlOption, Value,
};
use pivotwell_catalog::{Actor, Need, Table, WrittenName, conflict};
use pivotwell_dialect::{CATALOG, folded};
use pivotwell_formats::write::summary::Summary;
use pivotwell_protocol::{Bytes, Error, Result, Rows, SqlState, WriteId};

use super::options::switch;
use super::{Shared, Tables};
use crate::statistics;

impl Tables {
    /// `DROP TABLE`. An external table's files stay. A stored one's go when no query reads them.
    pub async fn drop(&self, names: Vec<String>, if_exists: bool) -> Result<()> {
        if names
            .iter()
            .filter_map(|it| self.0.catalog.table(it))
            .any(|it| it.definition.is_stored())
        {
            self.stored()?.check().await?;
        }
        self.off_the_runtime(move |shared| {
            shared.catalog.drop_tables(&names, if_exists)?;
            shared.forget_dropped();
            Ok(())
        })
        .await
    }

    /// `ALTER TABLE … SET (row_count = …, size_bytes = …, auto_analyze = …, retention = …)`.
    pub async fn alter(&self, statement: &AlterTable, actor: &Actor) -> Result<()> {
        let (mut rows, mut bytes, mut heals, mut retention) = (None, None, None, None);
        for operation in &statement.operations {
            let AlterTableOperation::SetOptionsParens { options } = operation else {
                return Err(super::alteration::unsupported(operation));
            };
            for option in options {
                match option {
                    SqlOption::KeyValue { key, value } => match &*key.value.to_lowercase() {
                        "row_count" => rows = Some(Rows(count("row_count", value)?)),
                        "size_bytes" => bytes = Some(Bytes(count("size_bytes", value)?)),
                        "auto_analyze" => {
                            let value = value.to_string();
                            heals = Some(switch("auto_analyze", value.trim_matches('\''))?)
                        }
                        "retention" => {
                            let value = value.to_string();
                            let own = Some(value.trim_matches('\''))
                                .filter(|it| !it.eq_ignore_ascii_case("default"));
                            retention = Some(own.map(super::read_retention).transpose()?)
                        }
                        _ => return Err(unknown_option(key)),
                    },
                    _ => return Err(unknown_option(option)),
                }
            }
        }
        let table = match self.own_table(&statement.name, actor) {
            Err(error)
                if statement.if_exists
                    && [SqlState::UNDEFINED_TABLE, SqlState::INVALID_SCHEMA_NAME]
                        .contains(&error.state) =>
            {
                return Ok(());
            }
            found => found?,
        };
        self.off_the_runtime(move |shared| {
            if rows.is_some() || bytes.is_some() {
                let resize = move |old: &_| statistics::resize(old, rows, bytes);
                let revised = shared.catalog.revise_statistics(&table, resize);
                let name = &table.definition.name;
                let has_gone = || shared.catalog.table(name).is_none_or(|now| now.id != table.id);
                revised.map_err(|error| if has_gone() { conflict(name) } else { error })?;
            }
            if let Some(retention) = retention {
                if !table.definition.is_stored() {
                    return Err(Error::unsupported("a retention for an external table"));
                }
                shared.catalog.set_retention(&table, retention)?;
            }
            heals.map_or(Ok(()), |wanted| shared.catalog.set_auto_analyze(&table, wanted))
        })
        .await
    }

    fn own_table(&self, name: &ObjectName, actor: &Actor) -> Result<Arc<Table>> {
        let directory = self.0.catalog.directory()?;
        let name = directory.resolve(
            &directory.principal(actor)?,
            &written_name(name)?,
            Need::Ownership,
        )?;
        self.0.catalog.existing_table(&name.to_string())
    }

    /// The table that the statement names, or else all that `actor` owns and may read.
    pub fn to_analyze(&self, statement: &Analyze, actor: &Actor) -> Result<Vec<Arc<Table>>> {
        if let Some(name) = &statement.table_name {
            return Ok(vec![self.own_table(name, actor)?]);
        }
        let directory = self.0.catalog.directory()?;
        let who = directory.principal(actor)?;
        let own = directory.relations().filter(|it| {
            directory.allows(&who, it, Need::Ownership) && directory.is_open_to(&who, it)
        });
        let tables = own.filter_map(|it| self.0.catalog.table(&directory.name_of(it).to_string()));
        Ok(tables.filter(|it| it.definition.check_readable().is_ok()).collect())
    }

    /// `run` answers an ordinary query.
    pub async fn analyze<Answer>(
        &self,
        tables: Vec<Arc<Table>>,
        columns: &[Ident],
        run: impl Fn(String) -> Answer,
    ) -> Result<()>
    where
        Answer: Future<Output = Result<Vec<RecordBatch>>>,
    {
        for table in tables {
            table.definition.check_readable()?;
            self.grow(&table).await;
            let table = self.0.catalog.table(&table.definition.name).unwrap_or(table);
            // The columns that are listed are analyzed, with all the others.
            columns.iter().try_for_each(|it| check_column(&table, it))?;
            let analyzing = async {
                let table = self.pin(table.clone()).await?.table().clone();
                let load = self.summary_of(&table).await?;
                let found = statistics::analyze(&table, load.as_deref(), &run).await?;
                self.off_the_runtime(move |it| it.catalog.record_analysis(&table, found)).await
            };
            // One that has gone meanwhile would have taken its statistics with it.
            if let Err(error) = analyzing.await
                && (is_interruption(&error) || !self.has_gone(table).await?)
            {
                return Err(error);
            }
        }
        Ok(())
    }

    /// `ANALYZE` will use the `summary`, for as long as the table has exactly the rows of this write.
    pub fn remember_load(&self, write: WriteId, summary: Summary) {
        self.0.loads.remember(write, summary);
    }

    async fn summary_of(&self, table: &Arc<Table>) -> Result<Option<Arc<Summary>>> {
        // A column that was dropped and added again has other values under the same name.
        if !table.definition.is_stored() || table.layout_version > 0 || self.0.loads.is_empty() {
            return Ok(None);
        }
        let snapshot = self.files_of(std::slice::from_ref(table)).await?.remove(0);
        let summary = self.0.loads.summary_of(snapshot.files());
        Ok(summary.filter(|it| it.describes(&table.definition.schema)))
    }

    /// Whether it has been dropped, replaced or altered.
    async fn has_gone(&self, table: Arc<Table>) -> Result<bool> {
        self.off_the_runtime(move |it| {
            it.catalog.refresh()?;
            Ok(it
                .catalog
                .table(&table.definition.name)
                .is_none_or(|now| now.version() != table.version()))
        })
        .await
    }
}

impl Shared {
    pub(super) fn forget_dropped(&self) {
        let mut remembered = self.remembered.lock();
        let live: std::collections::HashSet<_> =
            self.catalog.tables().iter().map(|table| table.id).collect();
        remembered.retain(|id, _| live.contains(id));
    }
}

fn check_column(table: &Table, name: &Ident) -> Result<()> {
    let name = folded(name);
    let message = format!("column \"{name}\" does not exist");
    let found = table.definition.schema.index_of(&name);
    found.map(drop).map_err(|_| Error::new(SqlState::UNDEFINED_COLUMN, message))
}

/// PostgreSQL's class of cancellations, timeouts and shutdowns.
fn is_interruption(error: &Error) -> bool {
    error.state.as_str().starts_with("57")
}

pub fn written_name(name: &ObjectName) -> Result<WrittenName> {
    name_of_parts(name.0.iter().filter_map(|part| part.as_ident().map(folded)).collect())
}

/// A relation's name may begin with that of the one database.
pub fn name_of_parts(parts: Vec<String>) -> Result<WrittenName> {
    let (schema, name) = match &parts[..] {
        [name] => (None, name),
        [schema, name] => (Some(schema), name),
        [database, schema, name] if database == CATALOG => (Some(schema), name),
        _ => {
            return Err(Error::unsupported(format!(
                "the cross-database reference {}",
                parts.join(".")
            )));
        }
    };
    Ok(WrittenName { schema: schema.cloned(), name: name.clone() })
}

/// Reads `50`, `'50'` or `5e9`.
pub(super) fn count(option: &str, value: &Expr) -> Result<u64> {
    let text = match value {
        Expr::Value(literal) => match &literal.value {
            Value::Number(text, _) | Value::SingleQuotedString(text) => text.trim(),
            _ => "",
        },
        _ => "",
    };
    let is_count = |it: &f64| it.fract() == 0.0 && (0.0..i64::MAX as f64).contains(it);
    let number = text.parse::<i64>().ok().or(text.parse().ok().filter(is_count).map(|it| it as _));
    number.and_then(|number| u64::try_from(number).ok()).ok_or_else(|| {
        Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("invalid {option}: {value}"))
            .with_hint("Give a whole number, 0 or more.")
    })
}

fn unknown_option(option: &dyn std::fmt::Display) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("unrecognized parameter \"{option}\""))
        .with_hint("A table has retention, row_count, size_bytes and auto_analyze.")
}
