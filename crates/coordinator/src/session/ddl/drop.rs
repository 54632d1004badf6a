//! `DROP TABLE`, `VIEW`, `INDEX` and `SCHEMA`, and `DISCARD TEMP`.

use datafusion::sql::sqlparser::ast::{ObjectName, ObjectType};
use itertools::Itertools;
use pivotwell_catalog::{
    DirectoryChange, Need, RelationEntry, RelationKind, SchemaEntry, TEMPORARY_ALIAS, WrittenName,
};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_sql::tables::written_name;
use serde::{Deserialize, Serialize};

use super::{Context, Notice, ObjectKind};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Drop {
    pub(in crate::session) kind: ObjectKind,
    names: Vec<WrittenName>,
    pub if_exists: bool,
    dependents: Dependents,
}

/// What becomes of the views that read a relation when it is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Dependents {
    /// They fail until it is back.
    Stay,
    Cascade,
    Restrict,
}

impl Drop {
    /// `None` if there are no objects of this type.
    pub fn of(
        kind: ObjectType,
        names: &[ObjectName],
        if_exists: bool,
        (cascade, restrict): (bool, bool),
    ) -> Result<Option<Self>> {
        let kind = match kind {
            ObjectType::Schema if names.iter().all(|it| it.0.len() == 1) => ObjectKind::Schema,
            ObjectType::Table => ObjectKind::Table,
            ObjectType::View => ObjectKind::View,
            ObjectType::MaterializedView => ObjectKind::MaterializedView,
            ObjectType::Index => ObjectKind::Index,
            _ => return Ok(None),
        };
        let dependents = match (cascade, restrict) {
            (true, _) => Dependents::Cascade,
            (false, true) => Dependents::Restrict,
            (false, false) => Dependents::Stay,
        };
        Ok(Some(Self {
            kind,
            names: names.iter().map(written_name).try_collect()?,
            if_exists,
            dependents,
        }))
    }

    pub(super) async fn run(self, context: &Context) -> Result<Notice> {
        let (directory, mut relations, mut schemas) = (context.directory(), vec![], vec![]);
        let catalog = context.tables.catalog();
        for written in &self.names {
            if self.kind != ObjectKind::Schema {
                match self.find(written, context)? {
                    Some(relation) => relations.push(relation),
                    None => catalog.drop_nothing(|it| {
                        it.name == written.name
                            && written.schema.iter().all(|own| *own == it.schema)
                    })?,
                }
            } else if !self.if_exists || directory.schema(&written.name).is_ok() {
                schemas.push(directory.own_schema(&context.who, &written.name)?);
            } else {
                catalog.drop_nothing(|it| it.schema == written.name)?;
            }
        }
        let table_of_key = |it: &RelationEntry| match &it.kind {
            RelationKind::Index(index) if index.is_unique => {
                Some(directory.relation_by_id(index.table))
            }
            _ => None,
        };
        for (index, table) in relations.iter().filter_map(|it| Some((it, table_of_key(it)?))) {
            context.then_alter(
                &directory.name_of(table),
                &format!("DROP CONSTRAINT {}", pivotwell_dialect::quote_identifier(&index.name)),
            )?;
        }
        relations.retain(|it| table_of_key(it).is_none());
        drop_all(relations, schemas, self.dependents, self.if_exists, context).await
    }

    fn find<'a>(
        &self,
        written: &WrittenName,
        context: &'a Context,
    ) -> Result<Option<&'a RelationEntry>> {
        let found = context.find(written, self.if_exists).map_err(|error| match error.state {
            SqlState::UNDEFINED_TABLE => {
                let noun = self.kind.to_string().to_lowercase();
                Error { message: format!("{noun} \"{written}\" does not exist"), ..error }
            }
            _ => error,
        })?;
        let Some(relation) = found.filter(|it| !self.if_exists || self.kind.check(it).is_ok())
        else {
            return Ok(None);
        };
        self.kind.check(relation)?;
        let schema = &context.directory().schema_of(relation).name;
        if self.kind == ObjectKind::Table && context.directory().namespace_of(schema).is_some() {
            return Err(Error::unsupported("dropping a table of an attached catalog")
                .with_hint("Drop it in that catalog."));
        }
        context.directory().authorize(&context.who, relation, Need::Dropping).map(|()| found)
    }
}

pub async fn discard_temporary(context: &Context) -> Result<Notice> {
    let own = context.directory().usable_schema(&context.who, TEMPORARY_ALIAS);
    drop_all(Vec::new(), Vec::from_iter(own), Dependents::Cascade, true, context).await
}

/// The relations in the `schemas` go only with `CASCADE`. If `if_exists`, it is no error that another
/// transaction drops one of the relations first.
pub async fn drop_all<'a>(
    mut relations: Vec<&'a RelationEntry>,
    schemas: Vec<&SchemaEntry>,
    dependents: Dependents,
    if_exists: bool,
    context: &'a Context,
) -> Result<Notice> {
    let directory = context.directory();
    if dependents == Dependents::Cascade {
        relations.extend(
            directory.relations().filter(|it| schemas.iter().any(|schema| schema.id == it.schema)),
        );
    }
    let relations = relations.into_iter().filter(|it| !it.is_hidden());
    let mut relations = relations.unique_by(|it| it.id.0).collect_vec();
    while dependents != Dependents::Stay && add_materialized(&mut relations, dependents, context)? {
    }
    if dependents != Dependents::Stay && !relations.is_empty() {
        drop_dependents(&relations, dependents, context)?;
    }
    let mut take = |is_wanted: fn(&RelationKind) -> bool| {
        relations
            .extract_if(.., |it| is_wanted(&it.kind))
            .map(|it| directory.name_of(it))
            .collect_vec()
    };
    let (indexes, views) = (
        take(|it| matches!(it, RelationKind::Index(_))),
        take(|it| matches!(it, RelationKind::View(_))),
    );
    let tables = take(|_| true).iter().map(ToString::to_string).collect();
    context.change(indexes.into_iter().map(DirectoryChange::DropIndex))?;
    context.tables.catalog().drop_views(&views, if_exists)?;
    context.tables.drop(tables, if_exists).await?;
    context
        .change(schemas.iter().map(|it| it.name.clone()).unique().map(DirectoryChange::DropSchema))
}

/// Adds the materialized views that read any of the `relations` or of their views, and says whether there
/// were any. Another user's keeps its rows.
fn add_materialized<'a>(
    relations: &mut Vec<&'a RelationEntry>,
    dependents: Dependents,
    context: &'a Context,
) -> Result<bool> {
    let directory = context.directory();
    let mut going = relations.iter().map(|it| it.id).collect_vec();
    going.extend(directory.dependents(&going).iter().map(|it| it.id));
    let readers = directory.relations().filter(|it| {
        let mut read = directory.query_of(it).into_iter().flat_map(|query| query.references());
        read.any(|id| going.contains(&id))
            && !going.contains(&it.id)
            && directory.authorize(&context.who, it, Need::Dropping).is_ok()
    });
    let readers = readers.collect_vec();
    if let Some(first) = readers.first().filter(|_| dependents == Dependents::Restrict) {
        let message = format!("materialized view {} depends on it", directory.name_of(first));
        return Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
            .with_hint("Use CASCADE to drop the views too."));
    }
    relations.extend(&readers);
    Ok(!readers.is_empty())
}

/// The transaction does not commit if there are more of them by then.
fn drop_dependents(of: &[&RelationEntry], dependents: Dependents, context: &Context) -> Result<()> {
    let directory = context.directory();
    let found = directory.dependents(&of.iter().map(|it| it.id).collect_vec());
    let [of, views] =
        [of, &found].map(|all| all.iter().map(|it| directory.name_of(it)).collect_vec());
    if dependents == Dependents::Restrict && !found.is_empty() {
        let known =
            directory.visible(&context.who).find(|it| found.iter().any(|view| view.id == it.id));
        let view = known
            .map_or("another user's view".into(), |it| format!("view {}", directory.name_of(it)));
        let message = format!("cannot drop {} because {view} depends on it", of.iter().join(", "));
        return Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
            .with_hint("Use CASCADE to drop the views too."));
    }
    context.change([DirectoryChange::DropDependents { of, views }]).map(drop)
}
