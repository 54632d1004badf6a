//! The keys of stored tables, by which a `GROUP BY` decides a table's other columns.
//!
//! Only keys that every write enforces are known here. DataFusion is not told of them, since it would
//! carry them through nodes that do not keep them.

use std::any::Any;
use std::collections::{HashMap, HashSet};

use datafusion::common::config::{ConfigEntry, ConfigExtension, ConfigOptions, ExtensionOptions};
use datafusion::common::{Column, DFSchema, Result, not_impl_err};
use datafusion::execution::SessionState;
use datafusion::sql::sqlparser::ast::ObjectName;

use crate::{SCHEMA, table_name};

#[derive(Clone, Debug, Default)]
pub struct TableKeys {
    /// For a table's name, the names of the columns of each of its keys. None of those can be NULL.
    pub declared: HashMap<String, Vec<Vec<String>>>,
    /// The tables to which others have added rows since this transaction checked the keys of its own.
    /// It may see a key twice there.
    pub in_doubt: HashSet<String>,
}

/// The rows of a table that agree in the `key` are one row, and so agree in all of its `columns`.
#[derive(Clone)]
pub struct Dependency {
    pub key: Vec<Column>,
    pub columns: Vec<Column>,
}

impl TableKeys {
    /// For statements that are planned with this state.
    pub fn make_known(self, state: &mut SessionState) {
        if !self.declared.is_empty() {
            state.config_mut().options_mut().extensions.insert(self);
        }
    }

    /// The keys in which no two rows agree, of all that a query sees of `table`.
    pub fn unique_in(&self, table: &str) -> &[Vec<String>] {
        let keys = self.declared.get(table).filter(|_| !self.in_doubt.contains(table));
        keys.map_or(&[], Vec::as_slice)
    }

    /// The positions of each key of `table`, among the `columns` that a query sees of it.
    pub(super) fn of(
        options: &ConfigOptions,
        table: &ObjectName,
        columns: &DFSchema,
    ) -> Vec<Vec<usize>> {
        let keys = options.extensions.get::<Self>().and_then(|known| {
            let (schema, name) = table_name(table)?;
            known.declared.get(&name).filter(|_| schema.is_none_or(|it| it == SCHEMA))
        });
        let positions = |key: &Vec<String>| {
            key.iter().map(|name| columns.index_of_column_by_name(None, name)).collect()
        };
        keys.into_iter().flatten().filter_map(positions).collect()
    }
}

impl ConfigExtension for TableKeys {
    const PREFIX: &'static str = "table_keys";
}

impl ExtensionOptions for TableKeys {
    fn as_any(&self) -> &dyn Any {
        self
    }

    fn as_any_mut(&mut self) -> &mut dyn Any {
        self
    }

    fn cloned(&self) -> Box<dyn ExtensionOptions> {
        Box::new(self.clone())
    }

    fn set(&mut self, key: &str, _: &str) -> Result<()> {
        not_impl_err!("{key} is no setting")
    }

    fn entries(&self) -> Vec<ConfigEntry> {
        vec![]
    }
}
