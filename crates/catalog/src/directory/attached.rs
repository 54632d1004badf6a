//! Iceberg catalogs that are attached. Each of their namespaces is a schema here, and each of their tables an
//! external table in it. So grants, views, policies and `pg_catalog` treat those like any other.

use std::time::Duration;

use pivotwell_protocol::{Error, Format, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::{Directory, Principal, RoleId, SchemaEntry, SchemaId};
use crate::TableDefinition;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AttachedCatalog {
    pub name: String,
    pub location: String,
    pub warehouse: Option<String>,
    /// Begins the name of each of its schemas.
    pub prefix: String,
    /// The top-level namespaces that are wanted. With none, all are.
    pub namespaces: Vec<String>,
    /// How often it is listed for new and dropped tables. Zero means never.
    pub refresh_interval: Duration,
    /// The administrator who attached it. New tables are theirs, and get their default privileges.
    pub owner: RoleId,
}

/// What a schema stands for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Namespace {
    /// The name of an [`AttachedCatalog`].
    pub catalog: String,
    pub parts: Vec<String>,
}

impl Directory {
    pub fn attached_catalogs(&self) -> impl Iterator<Item = &AttachedCatalog> {
        self.catalogs.values()
    }

    pub fn attached_catalog(&self, name: &str) -> Result<&AttachedCatalog> {
        self.attached_catalogs().find(|it| it.name == name).ok_or_else(|| {
            Error::new(SqlState::UNDEFINED_OBJECT, format!("catalog \"{name}\" is not attached"))
                .with_hint("SELECT name FROM system.catalogs lists those that are.")
        })
    }

    /// What the schema of this name stands for, if it is attached.
    pub fn namespace_of(&self, schema: &str) -> Option<(&AttachedCatalog, &[String])> {
        let Namespace { catalog, parts } = self.schema(schema).ok()?.namespace.as_ref()?;
        Some((self.attached_catalog(catalog).ok()?, parts))
    }

    /// Those of one attached catalog, each with the parts of its namespace.
    pub fn schemas_of(&self, catalog: &str) -> impl Iterator<Item = (&SchemaEntry, &[String])> {
        self.schemas().filter_map(move |schema| {
            let namespace = schema.namespace.as_ref().filter(|it| it.catalog == catalog)?;
            Some((schema, &namespace.parts[..]))
        })
    }

    /// An attached schema has only the tables of its namespace.
    pub(crate) fn check_belongs(&self, table: &TableDefinition) -> Result<()> {
        let schema = table.full_name().schema;
        let is_own = |(catalog, parts): (&AttachedCatalog, &[String])| {
            let own = catalog.table(parts, &table.full_name().name);
            (&own.location, &own.format) == (&table.location, &table.format)
        };
        match self.namespace_of(&schema).is_none_or(is_own) {
            true => Ok(()),
            false => Err(is_attached(&schema).with_hint("Create this table in another schema.")),
        }
    }

    pub(super) fn attach(&mut self, who: &Principal, catalog: &AttachedCatalog) -> Result<()> {
        who.require_admin("attach a catalog")?;
        if self.attached_catalog(&catalog.name).is_ok() {
            let message = format!("catalog \"{}\" is attached already", catalog.name);
            return Err(Error::new(SqlState::DUPLICATE_OBJECT, message));
        }
        let id = self.advance();
        self.catalogs.insert(id, catalog.clone());
        Ok(())
    }

    /// Its schemas become ordinary ones, which can be dropped.
    pub(super) fn detach(&mut self, who: &Principal, name: &str) -> Result<()> {
        who.require_admin("detach a catalog")?;
        self.attached_catalog(name)?;
        self.catalogs.retain(|_, it| it.name != name);
        for schema in self.schemas.values_mut() {
            schema.namespace.take_if(|it| it.catalog == name);
        }
        Ok(())
    }

    pub(super) fn set_namespace(
        &mut self,
        who: &Principal,
        schema: &str,
        namespace: &Option<Namespace>,
    ) -> Result<()> {
        who.require_admin("attach a namespace")?;
        namespace.iter().try_for_each(|it| self.attached_catalog(&it.catalog).map(drop))?;
        self.schema_mut(self.schema(schema)?.id).namespace.clone_from(namespace);
        Ok(())
    }

    /// For a change that only the schema's own catalog could make.
    pub(super) fn check_not_attached(&self, schema: SchemaId) -> Result<()> {
        let SchemaEntry { name, namespace, .. } = &self.schemas[&schema];
        namespace.as_ref().map_or(Ok(()), |Namespace { catalog, .. }| {
            Err(is_attached(name)
                .with_hint(format!("Make the change in that catalog, or DETACH {catalog}.")))
        })
    }
}

impl AttachedCatalog {
    pub fn schema_name(&self, namespace: &[String]) -> String {
        format!("{}{}", self.prefix, namespace.join("_"))
    }

    /// The definition of one of its tables, but for its name here and its columns.
    pub fn table(&self, namespace: &[String], name: &str) -> TableDefinition {
        let parts = namespace.iter().map(String::as_str).chain([name]);
        let parts = Vec::from_iter(parts.map(|it| it.replace('%', "%25").replace('.', "%2E")));
        let (table, warehouse) = (parts.join("."), self.warehouse.clone());
        TableDefinition {
            name: String::new(),
            location: self.location.clone(),
            schema: arrow::datatypes::Schema::empty().into(),
            declared: false,
            format: Format::Iceberg(pivotwell_protocol::Iceberg {
                table,
                warehouse,
                snapshot: None,
            }),
        }
    }
}

fn is_attached(schema: &str) -> Error {
    let message = format!("schema \"{schema}\" is a namespace of an attached catalog");
    Error::new(SqlState::WRONG_OBJECT_TYPE, message)
}
