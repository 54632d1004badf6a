//! Keeps the schemas of an [attached catalog](AttachedCatalog) in step with its namespaces and tables.
//!
//! A [`CatalogListing`] is the difference between the two, and changes nothing. Only what was here before the
//! listing began can be dropped for being absent from it, and nothing is dropped for a listing that was refused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use pivotwell_catalog::{
    Actor, AttachedCatalog, Catalog, Contents, Directory, DirectoryChange, Namespace,
    QualifiedName, Statistics, Table, TableDefinition, check_name_length, is_conflict,
};
use pivotwell_protocol::{Bytes, Error, Identity, Result, Rows, SqlState};

use super::arrival::{Arrival, KnownTables, has_row_security, identity_in, settle};
use super::columns;
use super::rest::{RestCatalog, TablePath};
use crate::statistics;
use crate::tables::{Tables, growth};

const REQUESTS_AT_ONCE: usize = 16;
/// Every coordinator holds them all in memory.
const MOST_NAMESPACES: usize = 1000;
const MOST_TABLES: usize = 10_000;

type Parts = Vec<String>;

/// By namespace, the names of its tables, unless the catalog will not list them.
type Listed = BTreeMap<Parts, Option<BTreeSet<String>>>;

/// What an attached catalog has that its schemas lack, and the other way round.
pub struct CatalogListing {
    catalog: AttachedCatalog,
    /// It is for `ATTACH`.
    is_first: bool,
    new_schemas: Vec<(String, Parts)>,
    new_tables: Vec<Arrival>,
    new_columns: Vec<(Arc<Table>, SchemaRef)>,
    gone_tables: Vec<Arc<Table>>,
    gone_schemas: Vec<String>,
    /// Why each namespace is left out that can be no schema.
    pub left_out: Vec<Error>,
}

impl CatalogListing {
    pub fn is_empty(&self) -> bool {
        self.new_schemas.is_empty()
            && self.new_tables.is_empty()
            && self.new_columns.is_empty()
            && self.gone_tables.is_empty()
            && self.gone_schemas.is_empty()
    }

    /// `catalog` is a transaction's, whose later edits must say again who makes them.
    fn apply(mut self, catalog: &Catalog) -> Result<()> {
        use DirectoryChange::{CreateSchema, DropSchema, SetNamespace};
        let directory = catalog.contents()?.directory;
        // It may have been detached, or followed by another coordinator.
        if *directory.attached_catalog(&self.catalog.name)? != self.catalog {
            return Err(pivotwell_catalog::conflict(&self.catalog.name));
        }
        let is_current =
            |it: &Table| catalog.table(&it.definition.name).is_some_and(|now| now.id == it.id);
        self.new_schemas.retain(|(name, _)| directory.namespace_of(name).is_none());
        self.new_tables.retain(|Arrival { definition: it, .. }| {
            directory.relation(&it.full_name()).is_err() || catalog.table(&it.name).is_some()
        });
        self.gone_schemas.retain(|it| directory.namespace_of(it).is_some());
        catalog.act_as(owner_of(&self.catalog, &directory));
        catalog.change_directory(self.new_schemas.into_iter().flat_map(|(name, parts)| {
            let namespace = Some(Namespace { catalog: self.catalog.name.clone(), parts });
            let create = CreateSchema { name: name.clone(), owner: None, if_not_exists: false };
            [create, SetNamespace { schema: name, namespace }]
        }))?;
        let are_closed = !self.is_first && has_row_security(&self.catalog, &directory);
        settle(catalog, self.new_tables, are_closed)?;
        let gone = self.gone_tables.iter().filter(|it| is_current(it));
        let gone = gone.map(|it| it.definition.name.clone()).collect_vec();
        if !gone.is_empty() {
            catalog.drop_tables(&gone, true)?;
        }
        catalog.change_directory(self.gone_schemas.into_iter().flat_map(|schema| {
            [SetNamespace { schema: schema.clone(), namespace: None }, DropSchema(schema)]
        }))?;
        for (table, columns) in self.new_columns.iter().filter(|it| is_current(&it.0)) {
            let columns = columns.clone();
            catalog.revise_columns(table, move |now| growth::with_columns(now, columns.clone()))?;
        }
        Ok(())
    }
}

impl Tables {
    /// The address of a REST catalog, if it is allowed.
    pub fn catalog_address(&self, location: &str) -> Result<String> {
        self.0.places.catalog(location)
    }

    /// With `all_columns` it also asks for the columns of the tables that are known.
    pub async fn list_catalog(
        &self,
        catalog: &AttachedCatalog,
        all_columns: bool,
    ) -> Result<CatalogListing> {
        let Contents { tables, directory, .. } =
            self.off_the_runtime(|it| it.catalog.contents()).await?;
        let rest = self.rest_catalog(catalog)?;
        let listed = list(&rest, catalog).await?;
        let mut schemas = BTreeMap::from_iter(
            directory.schemas_of(&catalog.name).map(|it| (it.1, it.0.name.clone())),
        );
        let known_schemas = directory.schemas_of(&catalog.name).collect_vec();
        let (mut new_schemas, mut left_out) = (Vec::<(String, Parts)>::new(), Vec::new());
        for parts in listed.keys() {
            let name = catalog.schema_name(parts);
            match schemas.contains_key(&parts[..]) {
                true => {}
                false if name.contains('\0') || new_schemas.iter().any(|it| it.0 == name) => {
                    let message =
                        format!("namespace {:?} can have no schema of its own", parts.join("."));
                    left_out.push(Error::new(SqlState::DUPLICATE_SCHEMA, message));
                }
                false if let Err(refusal) = directory.check_schema_name(&name) => {
                    left_out.push(refusal)
                }
                false => {
                    schemas.insert(parts, name.clone());
                    new_schemas.push((name, parts.clone()));
                }
            }
        }

        let (mut gone_tables, mut gone_schemas) = (Vec::new(), Vec::new());
        for (schema, parts) in known_schemas {
            let is_gone = |name: &String| match listed.get(parts) {
                Some(names) => names.as_ref().is_some_and(|it| !it.contains(name)),
                None => !is_unlisted(parts, &listed),
            };
            let mut has_any = false;
            for relation in directory.relations().filter(|it| it.schema == schema.id) {
                match tables.get(&directory.name_of(relation).to_string()) {
                    // If it came back, it would have its schema's default privileges and no policy.
                    Some(_) if relation.row_security.is_enabled => has_any = true,
                    Some(table) if is_gone(&relation.name) => gone_tables.push(table.clone()),
                    _ => has_any = true,
                }
            }
            if !has_any && !listed.contains_key(parts) && !is_unlisted(parts, &listed) {
                gone_schemas.push(schema.name.clone());
            }
        }

        // A table that is gone may have been renamed to a known name. Once it is dropped here, it would get the
        // default privileges there.
        let is_guarded = |it: &Arc<Table>| {
            directory
                .entry_of(it)
                .is_some_and(|it| directory.lacks_default_grants(it, catalog.owner))
        };
        let all_columns = all_columns || gone_tables.iter().any(is_guarded);
        let (mut wanted, by_uuid) = (Vec::new(), KnownTables::of(&tables));
        for (parts, names) in &listed {
            let Some((schema, names)) = schemas.get(&parts[..]).zip(names.as_ref()) else {
                continue;
            };
            for full in
                names.iter().filter(|it| is_fit(it)).map(|it| QualifiedName::new(schema, it))
            {
                let known = tables.get(&full.to_string()).cloned();
                if directory.relation(&full).is_err() || all_columns && known.is_some() {
                    let rest = &*rest;
                    wanted.push(async move { (define(rest, catalog, parts, &full).await, known) });
                }
            }
        }
        let defined: Vec<_> = stream::iter(wanted).buffered(REQUESTS_AT_ONCE).collect().await;
        let (mut new_tables, mut new_columns) = (Vec::new(), Vec::new());
        for (defined, known) in defined {
            match (defined?, known) {
                (Some(new), known) if known.as_ref().is_none_or(|it| displaces(&new.0, it)) => {
                    new_tables.push(self.arrival(new, known, &by_uuid).await?)
                }
                (Some((now, _)), Some(known))
                    if now.schema != known.definition.schema && !now.schema.fields().is_empty() =>
                {
                    new_columns.push((known, now.schema));
                }
                _ => {}
            }
        }
        let catalog = catalog.clone();
        Ok(CatalogListing {
            is_first: directory.attached_catalog(&catalog.name).is_err(),
            catalog,
            new_schemas,
            new_tables,
            new_columns,
            gone_tables,
            gone_schemas,
            left_out,
        })
    }

    /// In the transaction of these tables. Its later edits must say again who makes them.
    pub async fn follow_catalog(&self, listing: CatalogListing) -> Result<()> {
        self.off_the_runtime(move |shared| {
            listing.apply(&shared.catalog).map(|()| shared.forget_dropped())
        })
        .await
    }

    /// Makes a table of the first of these `names` that its catalog has. No rollback undoes that.
    pub(in crate::tables) async fn discover(&self, names: Vec<QualifiedName>) -> Result<()> {
        self.find_first(names, true).await
    }

    /// For a `table` whose name its catalog has given to another. Returns that one, with its own rights.
    pub(in crate::tables) async fn successor_of(&self, table: &Table) -> Result<Arc<Table>> {
        let name = table.definition.name.clone();
        self.discover(vec![table.definition.full_name()]).await?;
        self.off_the_runtime(|it| it.catalog.refresh()).await?;
        let now = self.0.catalog.table(&name).filter(|it| it.id != table.id);
        now.ok_or_else(|| pivotwell_catalog::conflict(&name))
    }

    async fn find_first(&self, names: Vec<QualifiedName>, may_be_renamed: bool) -> Result<()> {
        let Contents { tables, directory, .. } = self
            .off_the_runtime(|it| {
                let outside = it.catalog.outside();
                outside.refresh().and_then(|()| outside.contents())
            })
            .await?;
        for name in names.iter().filter(|it| is_fit(&it.name)) {
            let Some((catalog, parts)) = directory.namespace_of(&name.schema) else { continue };
            let defined = define(&*self.rest_catalog(catalog)?, catalog, parts, name).await?;
            // A catalog may answer 403 for any name that it does not have.
            if let Some(table) = defined.filter(|it| !it.0.schema.fields().is_empty()) {
                let known = tables.get(&table.0.name).cloned();
                if known.as_ref().is_some_and(|it| !displaces(&table.0, it)) {
                    return Ok(());
                }
                let table = self.arrival(table, known, &KnownTables::of(&tables)).await?;
                let owner = owner_of(catalog, &directory);
                let is_closed = may_be_renamed && has_row_security(catalog, &directory);
                return self
                    .off_the_runtime(move |it| register(&it.catalog, table, owner, is_closed))
                    .await;
            }
        }
        Ok(())
    }

    /// Makes a table of one that `maker` has just created in its catalog, and gives it to them.
    pub async fn adopt(&self, name: QualifiedName, maker: Actor) -> Result<()> {
        self.find_first(vec![name.clone()], false).await?;
        self.off_the_runtime(move |shared| {
            let own = shared.catalog.begin(pivotwell_catalog::Scope::Change);
            let directory = own.directory()?;
            let maker = directory.users.by_id(directory.principal(&maker)?.role.0);
            let Some(owner) = maker.map(|it| it.name.clone()) else { return Ok(()) };
            own.act_as(Identity::trusted("pivotwell").into());
            own.change_directory([DirectoryChange::SetRelationOwner { name, owner }])?;
            own.commit(&Default::default())
        })
        .await
    }

    fn rest_catalog(&self, catalog: &AttachedCatalog) -> Result<Arc<RestCatalog>> {
        self.0.rest_catalogs.get(&catalog.location, &catalog.warehouse, &self.0.places)
    }
}

/// Commits at once. It is no error if another has been first.
fn register(catalog: &Catalog, arrival: Arrival, owner: Actor, is_closed: bool) -> Result<()> {
    let own = catalog.begin(pivotwell_catalog::Scope::Change);
    own.act_as(owner);
    match settle(&own, vec![arrival], is_closed).and_then(|()| own.commit(&Default::default())) {
        Err(error) if error.state == SqlState::DUPLICATE_TABLE || is_conflict(&error) => Ok(()),
        outcome => outcome,
    }
}

fn displaces(found: &TableDefinition, known: &Table) -> bool {
    found.iceberg_identity().is_seen()
        && found.iceberg_identity() != known.definition.iceberg_identity()
}

/// Who makes its tables: whoever attached it, for as long as they are an administrator.
fn owner_of(catalog: &AttachedCatalog, directory: &Directory) -> Actor {
    let owner = directory.users.by_id(catalog.owner.0).filter(|it| it.admin);
    Actor { role: owner.map(|it| it.name.clone()), ..Identity::trusted("pivotwell").into() }
}

fn is_fit(name: &str) -> bool {
    !["", ".", ".."].contains(&name) && !name.contains('\0') && check_name_length(name).is_ok()
}

/// Whether a namespace lies in one that the catalog would not list.
fn is_unlisted(parts: &[String], listed: &Listed) -> bool {
    (1..parts.len()).any(|length| listed.get(&parts[..length]) == Some(&None))
}

async fn list(rest: &RestCatalog, catalog: &AttachedCatalog) -> Result<Listed> {
    let mut level = match catalog.namespaces.is_empty() {
        true => rest.namespaces(&[]).await?.unwrap_or_default(),
        false => catalog.namespaces.iter().map(|it| vec![it.clone()]).collect(),
    };
    let (mut listed, mut count) = (Listed::new(), 0);
    while !level.is_empty() {
        level.retain(|parts| !listed.contains_key(parts) && parts.iter().all(|it| is_fit(it)));
        check_size(catalog, listed.len() + level.len(), MOST_NAMESPACES, "namespaces")?;
        let asking = std::mem::take(&mut level).into_iter().unique().map(|parts| async move {
            let (inner, tables) = tokio::try_join!(rest.namespaces(&parts), rest.tables(&parts))?;
            Result::<_>::Ok((parts, inner, tables))
        });
        let mut answers = stream::iter(asking.collect_vec()).buffered(REQUESTS_AT_ONCE);
        while let Some((parts, inner, tables)) = answers.try_next().await? {
            count += tables.as_ref().map_or(0, Vec::len);
            check_size(catalog, count, MOST_TABLES, "tables")?;
            level.extend(inner.into_iter().flatten());
            listed.insert(parts, tables.map(BTreeSet::from_iter));
        }
    }
    Ok(listed)
}

fn check_size(catalog: &AttachedCatalog, count: usize, most: usize, what: &str) -> Result<()> {
    (count <= most).then_some(()).ok_or_else(|| {
        let message = format!("catalog \"{}\" has more than {most} {what}", catalog.name);
        Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
            .with_hint("Attach only some of it, with the option NAMESPACES 'a, b'.")
    })
}

/// `None` if it is gone. One that cannot be read has no columns, and each query of it is told why.
async fn define(
    rest: &RestCatalog,
    catalog: &AttachedCatalog,
    namespace: &[String],
    name: &QualifiedName,
) -> Result<Option<(TableDefinition, Statistics)>> {
    let mut table =
        TableDefinition { name: name.to_string(), ..catalog.table(namespace, &name.name) };
    let path = TablePath { namespace: namespace.into(), name: name.name.clone() };
    let metadata = match rest.load(&path).await {
        Ok(Some(metadata)) => metadata,
        Ok(None) => return Ok(None),
        Err(error) if error.state == SqlState::IO_ERROR => return Err(error),
        Err(_) => return Ok(Some((table, Statistics::default()))),
    };
    table = table.with_iceberg_identity(identity_in(&metadata));
    let without_columns = table.clone();
    table.schema = columns::of(metadata.current_schema());
    if growth::check_depth(&table).is_err() {
        return Ok(Some((without_columns, Statistics::default())));
    }
    let summary = metadata.current_snapshot().map(|it| &it.summary().additional_properties);
    let rows = summary.and_then(|it| it.get("total-records")?.parse().ok()).unwrap_or(0);
    let first = statistics::from_footers(&table.schema, Rows(rows), std::iter::repeat(Bytes(0)));
    Ok(Some((table, first)))
}
