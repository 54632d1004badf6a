//! Which names under a table's location are its files, in a folder and in a bucket alike.
//!
//! A name is passed over only if it says that it is no data. All others are read, and fail the query
//! if they cannot be.

use std::collections::HashSet;

use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::logical_expr::Expr;
use itertools::Itertools;
use pivotwell_catalog::TableDefinition;
use pivotwell_formats::scan::Rules;
use pivotwell_protocol::{Error, File, Format, Result, SqlState};

use super::databricks;
use super::hive::{self, Conditions, Constants};
use super::managed::{self, Manager};

/// The extensions of what lies beside data: notes, schemas, checksums and the scripts that made it.
const NOTES: [&str; 22] = [
    "avsc", "crc", "ddl", "htm", "html", "ipynb", "json", "lock", "log", "manifest", "md", "md5",
    "pdf", "png", "py", "sh", "sha256", "sql", "toml", "txt", "yaml", "yml",
];
/// Those that programs give a file until they have written all of it.
const UNFINISHED: [&str; 7] =
    ["_COPYING_", "crdownload", "filepart", "inprogress", "partial", "temp", "tmp"];
/// To read such a file would double rows, and to pass it over might lose some.
const BACKUPS: [&str; 4] = ["backup", "bak", "old", "orig"];

/// Words in the names of the empty files by which jobs signal.
const MARKS: [&str; 20] = [
    "complete",
    "completed",
    "ctl",
    "done",
    "empty",
    "end",
    "eof",
    "finished",
    "flag",
    "keep",
    "lock",
    "marker",
    "nodata",
    "ok",
    "placeholder",
    "ready",
    "success",
    "trg",
    "trigger",
    "$folder$",
];

/// Whether a file has the name of a job's mark, or of a folder's.
pub fn is_named_as_a_mark(location: &str) -> bool {
    let shape = shape_of(location).to_lowercase();
    let mut words = shape.split(['.', '_', '-']);
    shape.contains('=')
        || MARKS.contains(&&*words.clone().join(""))
        || words.any(|it| MARKS.contains(&it))
}

/// What the names of some CSV files with bytes look like.
pub struct NameShapes {
    shapes: HashSet<String>,
    plainest: Option<Name>,
}

/// A writer that gives its files numbers or extensions gives them to all.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Name {
    Word,
    Numbered,
    WithExtension,
}

impl Name {
    fn of(location: &str) -> Self {
        match name_of(location) {
            name if name.contains('.') => Self::WithExtension,
            name if name.contains(|it: char| it.is_ascii_digit()) => Self::Numbered,
            _ => Self::Word,
        }
    }
}

impl NameShapes {
    pub fn of<'a>(locations: impl Iterator<Item = &'a str> + Clone) -> Self {
        Self {
            plainest: locations.clone().map(Name::of).min(),
            shapes: locations.map(shape_of).collect(),
        }
    }

    /// Those that a table remembers, for when all files of one shape have been emptied.
    pub fn to_remember(&self) -> Vec<String> {
        const MOST: usize = 64;
        self.shapes.iter().sorted().take(MOST).cloned().collect()
    }

    pub fn with(mut self, remembered: &[String]) -> Self {
        self.shapes.extend(remembered.iter().cloned());
        self
    }

    /// Whether an empty file is more likely one more of them than the mark of a job or of a folder.
    pub fn fit(&self, location: &str) -> bool {
        let own = Name::of(location);
        let may_be_data = self.plainest.is_none_or(|it| it <= own && own != Name::WithExtension);
        self.shapes.contains(&shape_of(location)) || (may_be_data && !is_named_as_a_mark(location))
    }
}

fn name_of(location: &str) -> &str {
    location.rsplit('/').next().unwrap_or_default()
}

/// What the names of one writer's files share: their extension, or else all but their digits.
fn shape_of(location: &str) -> String {
    let name = name_of(location);
    name[name.rfind('.').unwrap_or(0)..].replace(|it: char| it.is_ascii_digit(), "")
}

pub struct Search {
    /// The format's name, and the extensions of its files.
    format: (&'static str, &'static [&'static str]),
    /// Whether it is made once, to define a table, and may so take longer.
    pub is_first: bool,
    /// The table's columns, and the names of its partitions. `None` while a table
    /// is being defined: every folder that names a column then counts.
    table: Option<(SchemaRef, Vec<String>)>,
    /// A file is wanted if any scan wants it. With no scans, all are.
    pub scans: Vec<Conditions>,
}

impl Search {
    pub fn for_new_table(format: &Format) -> Self {
        let format = match format {
            Format::Csv(csv) if csv.json.is_some() => {
                ("JSON", &["json", "jsonl", "ndjson", "gz", "zst", "bz2"][..])
            }
            Format::Csv(_) => ("CSV", &["csv", "tsv", "txt", "tbl", "gz", "zst", "bz2"][..]),
            _ => ("Parquet", &["parquet", "parq", "pq"][..]),
        };
        Self { format, is_first: true, table: None, scans: Vec::new() }
    }

    /// `scans` has the filters of each.
    pub fn for_scans(table: &TableDefinition, scans: &[&[Expr]]) -> Self {
        let names = match &table.format {
            Format::Parquet { partitions } => partitions.clone(),
            _ => {
                let columns = table.schema.fields().iter();
                columns
                    .filter(|it| Rules::of(it).is_only_in_folders)
                    .map(|it| it.name().clone())
                    .collect()
            }
        };
        let columns = table.schema.fields().iter().filter(|it| names.contains(it.name()));
        let partitions = Schema::new(columns.cloned().collect::<Vec<_>>());
        let scans = scans.iter().map(|filters| Conditions::of(filters, &partitions)).collect();
        Self {
            is_first: false,
            table: Some((table.schema.clone(), names)),
            scans,
            ..Self::for_new_table(&table.format)
        }
    }

    /// The same search, for all files.
    pub fn unpruned(&self) -> Self {
        Self { table: self.table.clone(), scans: Vec::new(), ..*self }
    }

    /// Whether some files may be passed over.
    pub fn prunes(&self) -> bool {
        self.may_prune_below(&Constants::default())
    }

    pub fn may_prune_below(&self, known: &Constants) -> bool {
        !self.scans.is_empty() && self.scans.iter().all(|scan| scan.are_open(known))
    }

    /// What is known inside the folder `name` of `parent`, unless nothing in it is wanted.
    pub fn enter(
        &self,
        known: &Constants,
        parent: &dyn Fn() -> String,
        name: &str,
    ) -> Result<Option<Constants>> {
        if let Some(manager) = managed::by_folder(name) {
            return Err(self.refusal(manager, &parent()));
        }
        let Some((mut column, mut value)) = hive::parse(name) else {
            let is_skipped = is_hidden(name) || ends_in(name, &UNFINISHED);
            if !is_skipped && is_backup(name) {
                return Err(may_be_a_copy(&parent(), name, "has no such ending"));
            }
            return Ok((!is_skipped).then(|| known.clone()));
        };
        if let Some((columns, names)) = &self.table {
            let all = columns.fields().iter().map(|it| it.name()).chain(names);
            column = hive::named_by(&column, all).cloned().unwrap_or(column);
        }
        // A column's name may start with `_`, and so may its folders'.
        let is_partition = self.table.as_ref().is_none_or(|(_, names)| names.contains(&column));
        if name.starts_with('.') || (is_hidden(name) && !is_partition) {
            return Ok(None);
        }
        if let Some((columns, _)) = &self.table {
            let Ok(field) = columns.field_with_name(&column) else {
                return Ok(Some(known.clone()));
            };
            let is_text = *field.data_type() == DataType::Utf8View;
            value = value.filter(|value| is_text || !hive::may_mean_null(value));
            value = value.map(|value| Rules::of(field).trim(&value).to_owned());
        }
        let inside = match known.iter().find(|it| it.0 == column) {
            None => known.iter().cloned().chain([(column, value)]).collect(),
            Some((_, outer)) if *outer == value => known.clone(),
            Some(_) => {
                let message = format!("{}/{name} gives column \"{column}\" two values", parent());
                return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message)
                    .with_hint("Move the inner folder, or start its name with \".\" to skip it."));
            }
        };
        let is_wanted = self.scans.is_empty() || self.scans.iter().any(|it| it.admit(&inside));
        Ok(is_wanted.then_some(inside))
    }

    /// Whether the file `name` of `folder` is to be read, or says which of the others are.
    pub fn is_data(&self, folder: &dyn Fn() -> String, name: &str) -> Result<bool> {
        let extension = name.rsplit_once('.').map_or("", |(_, extension)| extension);
        let is_among = |all: &[&str]| ends_in(name, all);
        if is_hidden(name) {
            return Ok(databricks::is_mark(name));
        } else if let Some(manager) = managed::by_file(name) {
            return Err(self.refusal(manager, folder().trim_end_matches("/metadata")));
        } else if is_backup(name) {
            return Err(may_be_a_copy(&folder(), name, &format!("ends in .{}", self.format.1[0])));
        }
        // Spark names its files so, in whatever format.
        let is_note = is_among(&NOTES) && !self.has_extension(name) && !name.starts_with("part-");
        let is_readme = name.get(..6).is_some_and(|it| it.eq_ignore_ascii_case("readme"))
            && (extension.is_empty() || is_among(&NOTES));
        let is_checksum = is_among(&["crc", "md5", "sha256"]);
        Ok(!(is_note || is_readme || is_checksum || is_among(&UNFINISHED)))
    }

    pub fn refusal(&self, manager: Manager, root: &str) -> Error {
        manager.refusal(root, self.format.0)
    }

    pub fn is_for_csv(&self) -> bool {
        self.format.0 == "CSV"
    }

    pub fn has_extension(&self, name: &str) -> bool {
        ends_in(name, self.format.1)
    }

    pub fn found_nothing(&self, location: &str) -> Error {
        let format = self.format.0;
        Error::new(SqlState::UNDEFINED_FILE, format!("there are no {format} files in {location}"))
            .with_hint("Names that start with \".\" or \"_\" are skipped, and so are notes such as README.md, the parts of a COPY that has not ended, and files that Databricks has not committed.")
    }
}

/// Fails if a partition's folder is another's with an ending such as `.bak`. Alone, that is just a value.
/// The `files` are in the order of their locations.
pub fn check_partitions(files: &[File], location: &str) -> Result<()> {
    let folders = files.iter().filter_map(|file| Some(file.location.rsplit_once('/')?.0)).dedup();
    for folder in folders {
        let mut below = folder;
        while let Some((parent, name)) =
            below.rsplit_once('/').filter(|_| below.len() > location.len())
        {
            if name.contains('=') && (is_backup(name) || ends_in(name, &UNFINISHED)) {
                let stem = name.strip_suffix('~').or_else(|| Some(name.rsplit_once('.')?.0));
                let original = format!("{parent}/{}/", stem.unwrap_or(name));
                let next = files.get(files.partition_point(|file| file.location < original));
                if next.is_some_and(|file| file.location.starts_with(&original)) {
                    return Err(may_be_a_copy(parent, name, "has %2E for its dot"));
                }
            }
            below = parent;
        }
    }
    Ok(())
}

fn is_hidden(name: &str) -> bool {
    name.starts_with(['.', '_'])
}

fn ends_in(name: &str, extensions: &[&str]) -> bool {
    let is_among = |own: &str| extensions.iter().any(|it| own.eq_ignore_ascii_case(it));
    name.rsplit_once('.').is_some_and(|(_, extension)| is_among(extension))
}

fn is_backup(name: &str) -> bool {
    ends_in(name, &BACKUPS) || name.ends_with('~')
}

fn may_be_a_copy(folder: &str, name: &str, to_be_read: &str) -> Error {
    let message = format!("{folder}/{name} may be data, or only a copy of other data");
    Error::new(SqlState::WRONG_OBJECT_TYPE, message).with_hint(format!(
        "Give it a name that {to_be_read} to read it, or one that starts with \"_\" to skip it."
    ))
}
