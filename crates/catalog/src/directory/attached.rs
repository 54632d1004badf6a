//! Iceberg catalogs that are attached. Each of their namespaces is a schema here, and each of their tables an
//! external table in it. So grants, views, policies and `pg_catalog` treat those like any other.

use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{Error, Format, IcebergIdentity, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::{
    Directory, DirectoryChange, Principal, QualifiedName, RelationEntry, RoleId, SchemaEntry,
    SchemaId,
};
use crate::contents::{Edit, Meaning};
use crate::{Catalog, Statistics, Table, TableDefinition};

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

/// Where the owner, the grants and the policies come from, once a name stands for another table of its catalog.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Succession {
    /// It gets the grants of a new table. The name's policies stay, since they only take rows away.
    Unknown,
    RenamedFrom(QualifiedName),
    /// The same, but that name keeps the rights of the displaced table, until it is found elsewhere.
    SwappedWith(QualifiedName),
}

impl Catalog {
    /// Puts a table of an attached catalog in the place of the `displaced` one, with the rights that it had as the
    /// `former` one. Both get new ids, so nothing that was planned or measured for them holds.
    pub fn follow_table(
        &self,
        definition: TableDefinition,
        statistics: Statistics,
        displaced: Option<Arc<Table>>,
        former: Option<Arc<Table>>,
    ) -> Result<()> {
        let name = definition.full_name();
        let meaning = |it: &Option<Arc<Table>>| {
            it.as_ref().map_or(Meaning::Nothing, |it| Meaning::Table(it.id))
        };
        let replace = |definition: TableDefinition, statistics, meaning| {
            let expect = Edit::Expect { name: definition.name.clone(), meaning, revision: None };
            let table = self.new_table(definition, statistics, 0)?;
            Result::<_>::Ok([expect, Edit::CreateTable { table, layout: None, replace: true }])
        };
        let moved = match definition.iceberg_identity() {
            IcebergIdentity::Uuid(uuid) => IcebergIdentity::Moved(uuid.clone()),
            other => other.clone(),
        };
        let mut edits = Vec::from(replace(definition, statistics, meaning(&displaced))?);
        let identity = displaced.as_ref().map(|it| it.definition.iceberg_identity());
        let succession = match &former {
            Some(table) => {
                let (succession, identity): (fn(_) -> _, _) = match identity {
                    Some(uuid @ IcebergIdentity::Uuid(_)) => {
                        (Succession::SwappedWith, uuid.clone())
                    }
                    _ => (Succession::RenamedFrom, moved),
                };
                let columns = displaced.as_ref().unwrap_or(table).definition.schema.clone();
                let unknown = Statistics {
                    columns: vec![Default::default(); columns.fields().len()],
                    ..Default::default()
                };
                let left = TableDefinition { schema: columns, ..table.definition.clone() };
                edits.extend(replace(
                    left.with_iceberg_identity(identity),
                    unknown,
                    meaning(&former),
                )?);
                Some(succession(table.definition.full_name()))
            }
            // A table that only seemed to have left its name, as when its catalog denied it, keeps its rights.
            None => identity
                .is_some_and(|it| it.is_seen() && *it != moved)
                .then_some(Succession::Unknown),
        };
        edits.extend(succession.map(|it| Edit::Directory(DirectoryChange::Succeed(name, it))));
        self.edit(edits)
    }
}

impl TableDefinition {
    pub fn iceberg_identity(&self) -> &IcebergIdentity {
        match &self.format {
            Format::Iceberg(it) => &it.identity,
            _ => &IcebergIdentity::ByName,
        }
    }

    pub fn with_iceberg_identity(mut self, identity: IcebergIdentity) -> Self {
        if let Format::Iceberg(it) = &mut self.format {
            it.identity = identity;
        }
        self
    }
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
            let own = own.with_iceberg_identity(table.iceberg_identity().clone());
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

    pub(super) fn succeed(
        &mut self,
        who: &Principal,
        name: &QualifiedName,
        succession: &Succession,
    ) -> Result<()> {
        who.require_admin("follow a catalog")?;
        let displaced = self.relation(name)?.clone();
        let rights = match succession {
            Succession::Unknown => RelationEntry {
                owner: who.role,
                acl: self.acl_of_new(self.schema_of(&displaced), who.role),
                column_acls: Default::default(),
                ..displaced.clone()
            },
            Succession::RenamedFrom(former) | Succession::SwappedWith(former) => {
                self.relation(former)?.clone()
            }
        };
        if let Succession::SwappedWith(_) = succession {
            self.relation_mut(rights.id).take_rights_of(displaced.clone());
        }
        self.relation_mut(displaced.id).take_rights_of(rights);
        Ok(())
    }

    /// Whether a new table of `creator` in its schema would let anybody do more than this one does.
    pub fn lacks_default_grants(&self, table: &RelationEntry, creator: RoleId) -> bool {
        let defaults = self.acl_of_new(self.schema_of(table), creator);
        defaults.grants().filter(|it| it.grantee != creator).any(|default| {
            !table.acl.to(&[default.grantee]).any(|it| it.privilege == default.privilege)
        })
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

impl RelationEntry {
    fn take_rights_of(&mut self, other: Self) {
        let Self { owner, acl, column_acls, row_security, .. } = other;
        *self = Self { owner, acl, column_acls, row_security, ..self.clone() };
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
                identity: IcebergIdentity::Unseen,
            }),
        }
    }
}

fn is_attached(schema: &str) -> Error {
    let message = format!("schema \"{schema}\" is a namespace of an attached catalog");
    Error::new(SqlState::WRONG_OBJECT_TYPE, message)
}
