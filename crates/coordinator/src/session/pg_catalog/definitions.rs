//! The statement that would make a relation again, for `SHOW CREATE TABLE`.

use itertools::Itertools;
use pivotwell_catalog::{ColumnRule, RelationKind, is_temporary};
use pivotwell_dialect::quote_name;
use pivotwell_protocol::{Csv, Format, Result};

use super::functions::declared_name;
use super::keys;
use super::snapshot::{KeyKind, Relation, Snapshot};

/// `None` for a relation that is built in.
pub fn of(snapshot: &Snapshot, relation: &Relation) -> Result<Option<String>> {
    let Some(entry) = snapshot.entry(relation) else { return Ok(None) };
    let (temporary, name) = match (&relation.namespace.1, quote_name(&relation.name)) {
        (schema, name) if is_temporary(schema) => ("TEMPORARY ", name),
        (schema, name) => ("", format!("{}.{name}", quote_name(schema))),
    };
    let names = || relation.schema.fields().iter().map(|it| quote_name(it.name()));
    let kind = entry.noun().to_uppercase();
    Ok(match (&snapshot.query_of(relation).unwrap_or(entry).kind, &relation.files) {
        (RelationKind::Index(_), _) => keys::index_definition(snapshot, relation, 0),
        (RelationKind::View(links), _) => snapshot.host.tables.view(&links.body)?.map(|view| {
            format!(
                "CREATE {temporary}{kind} {name} ({}) AS\n{}",
                names().join(", "),
                view.definition
            )
        }),
        (_, Some((location, format))) => {
            let is_listed = matches!(format, Format::Parquet { .. } | Format::Csv(_));
            let is_shown = snapshot.viewer.identity.admin;
            let columns =
                if is_listed || !is_shown { list(columns(relation)?) } else { String::new() };
            let files = if is_shown { files(location, format) } else { String::new() };
            Some(format!("CREATE EXTERNAL TABLE {name}{columns}{files}"))
        }
        (_, None) => {
            let keys = snapshot.relations.values().filter(|it| {
                it.key.as_ref().is_some_and(|key| {
                    snapshot.oid_of(entry.id) == Some(key.table)
                        && matches!(key.kind, KeyKind::Primary | KeyKind::Unique)
                })
            });
            let keys = keys.sorted_by_key(|it| &it.name).filter_map(|it| {
                Some(format!(
                    "CONSTRAINT {} {}",
                    quote_name(&it.name),
                    keys::constraint_definition(it)?
                ))
            });
            let checks = relation.layout.checks.iter();
            let checks = checks
                .map(|it| format!("CONSTRAINT {} CHECK ({})", quote_name(&it.name), it.condition));
            let parts = list(columns(relation)?.into_iter().chain(keys).chain(checks).collect());
            let (names, layout) = (names().collect_vec(), &relation.layout);
            let mut sql =
                format!("CREATE {temporary}TABLE {name}{parts} WITH (copies = {})", layout.copies);
            if !layout.clustering.columns.is_empty() {
                let order = layout.clustering.columns.iter().map(|&at| &names[at]).join(", ");
                sql += &format!(";\nALTER TABLE {name} CLUSTER BY ({order})");
            }
            Some(sql)
        }
    })
}

fn list(items: Vec<String>) -> String {
    format!(" (\n    {}\n)", items.join(",\n    "))
}

fn columns(table: &Relation) -> Result<Vec<String>> {
    let columns = table.schema.fields().iter().enumerate().map(|(at, field)| {
        let ColumnRule { required, default } =
            table.layout.rules.get(at).cloned().unwrap_or_default();
        let default = default.map(|it| format!(" DEFAULT {it}")).unwrap_or_default();
        let required = if required { " NOT NULL" } else { "" };
        Ok(format!("{} {}{default}{required}", quote_name(field.name()), declared_name(field)?))
    });
    columns.collect()
}

fn files(location: &str, format: &Format) -> String {
    let (name, options) = match format {
        Format::Parquet { .. } => ("PARQUET", Vec::new()),
        Format::Csv(csv) => (if csv.json.is_some() { "JSON" } else { "CSV" }, options_of(csv)),
        Format::Delta { version } => {
            ("DELTA", Vec::from_iter(version.map(|it| ("version", it.to_string()))))
        }
        Format::Iceberg(table) => {
            let warehouse = table.warehouse.clone().map(|it| ("warehouse", it));
            let snapshot = table.snapshot.map(|it| ("snapshot", it.to_string()));
            let name = [("table", table.table.clone())];
            ("ICEBERG", name.into_iter().chain(warehouse).chain(snapshot).collect())
        }
    };
    let text = |value: &str| format!("'{}'", value.replace('\'', "''"));
    let options = options.iter().map(|(name, value)| format!("{} {}", text(name), text(value)));
    let options = Some(options.format(", ").to_string()).filter(|it| !it.is_empty());
    let options = options.map(|it| format!("\nOPTIONS ({it})")).unwrap_or_default();
    format!("\nSTORED AS {name} LOCATION {}{options}", text(location))
}

fn options_of(csv: &Csv) -> Vec<(&'static str, String)> {
    let byte = |it: u8| char::from(it).to_string();
    let mut options = match csv.json {
        Some(json) => {
            vec![("other_keys", if json.ignores_other_keys { "ignore" } else { "refuse" }.into())]
        }
        None => vec![
            ("header", csv.header.to_string()),
            ("delimiter", byte(csv.delimiter)),
            ("quote", byte(csv.quote)),
            ("escape", byte(csv.escape)),
            ("null", csv.null.clone()),
        ],
    };
    options.extend((!csv.encoding.is_empty()).then(|| ("encoding", csv.encoding.clone())));
    options
}
