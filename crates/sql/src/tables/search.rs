//! Which names under a table's location are its files, in a folder and in a bucket alike.

use arrow::datatypes::{DataType, Schema};
use datafusion::logical_expr::Expr;
use pivotwell_catalog::TableDefinition;
use pivotwell_protocol::{Error, Format, SqlState};

use super::hive::{self, Conditions, Constants};

pub struct Search {
    /// The format's name, and the extensions of its files.
    format: (&'static str, &'static [&'static str]),
    /// `None` while the table is being defined: every folder then counts.
    partitions: Option<Schema>,
    /// A file is wanted if any scan wants it. With no scans, all are.
    pub scans: Vec<Conditions>,
}

impl Search {
    pub fn for_new_table(format: &Format) -> Self {
        let format = match format {
            Format::Csv(_) => ("CSV", &["csv", "tsv", "txt", "tbl", "gz", "zst", "bz2"][..]),
            _ => ("Parquet", &["parquet", "parq", "pq"][..]),
        };
        Self { format, partitions: None, scans: Vec::new() }
    }

    /// `scans` has the filters of each.
    pub fn for_scans(table: &TableDefinition, scans: &[&[Expr]]) -> Self {
        let names = match &table.format {
            Format::Parquet { partitions } => &partitions[..],
            _ => &[],
        };
        let columns = table.schema.fields().iter().filter(|it| names.contains(it.name()));
        let partitions = Schema::new(columns.cloned().collect::<Vec<_>>());
        let scans = scans.iter().map(|filters| Conditions::of(filters, &partitions)).collect();
        Self { partitions: Some(partitions), scans, ..Self::for_new_table(&table.format) }
    }

    /// Whether some files may be passed over.
    pub fn prunes(&self) -> bool {
        self.may_prune_below(&Constants::default())
    }

    pub fn may_prune_below(&self, known: &Constants) -> bool {
        !self.scans.is_empty() && self.scans.iter().all(|scan| scan.are_open(known))
    }

    /// What is known inside the folder `name`, unless nothing in it is wanted.
    pub fn enter(&self, known: &Constants, name: &str) -> Option<Constants> {
        let Some((column, mut value)) = hive::parse(name) else {
            return (!is_hidden(name)).then(|| known.clone());
        };
        if name.starts_with('.') {
            return None;
        }
        if let Some(partitions) = &self.partitions {
            let Ok(field) = partitions.field_with_name(&column) else { return Some(known.clone()) };
            let is_text = *field.data_type() == DataType::Utf8View;
            value = value.filter(|value| is_text || !hive::may_mean_null(value));
        }
        let others: Vec<_> = known.iter().filter(|it| it.0 != column).cloned().collect();
        let inside: Constants = others.into_iter().chain([(column, value)]).collect();
        (self.scans.is_empty() || self.scans.iter().any(|it| it.admit(&inside))).then_some(inside)
    }

    /// Hive and Trino give their files no extension.
    pub fn is_data(&self, name: &str) -> bool {
        !is_hidden(name) && (!name.contains('.') || self.has_extension(name))
    }

    pub fn has_extension(&self, name: &str) -> bool {
        let is_known = |own: &str| self.format.1.iter().any(|it| own.eq_ignore_ascii_case(it));
        name.rsplit_once('.').is_some_and(|(_, extension)| is_known(extension))
    }

    pub fn found_nothing(&self, location: &str) -> Error {
        let (format, extension) = (self.format.0, self.format.1[0]);
        Error::new(SqlState::UNDEFINED_FILE, format!("there are no {format} files in {location}"))
            .with_hint(format!(
                "A table's files end in .{extension} or have no extension. Names that start with \
                 \".\" or \"_\" are skipped."
            ))
    }
}

fn is_hidden(name: &str) -> bool {
    name.starts_with(['.', '_'])
}
