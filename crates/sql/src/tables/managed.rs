//! Tells a folder of plain files from one whose files another system manages.
//!
//! Such a system keeps a log of which files count. The others hold rows that were deleted, replaced or
//! never committed, so a table is refused if it is, holds or lies inside such a folder. Every listing
//! looks, since a folder can be converted at any time. One file that is named alone is just a file.

use std::path::Path;
use std::sync::LazyLock;

use futures::future::try_join_all;
use pivotwell_formats::storage::Object;
use pivotwell_protocol::{Error, Result, SqlState};
use regex::Regex;

use super::access::{Place, Places};
use super::hive;
use super::search::Search;

#[derive(Clone, Copy)]
pub enum Manager {
    Delta,
    Iceberg,
    /// Its log is elsewhere, or has not been found yet.
    IcebergData,
    Hudi,
    Paimon,
    DuckLake,
    HiveTransactions,
    StreamingSink,
}

/// The folders that hold logs, in the root of a table.
const LOGS: [(&str, Manager); 3] = [
    ("_delta_log", Manager::Delta),
    (".hoodie", Manager::Hudi),
    ("_spark_metadata", Manager::StreamingSink),
];
/// Iceberg's two folders.
const METADATA: &str = "metadata";
const DATA: &str = "data";
/// Nearly every name in Iceberg's `metadata` gives it away.
const NAMES_LOOKED_AT: usize = 100;

/// Iceberg's data may lie anywhere, so it is also told by the names that its writers give it. Most
/// begin with the numbers of a partition and a task, and Trino with the id of a query.
static ICEBERG_DATA: LazyLock<Regex> = LazyLock::new(|| {
    let writer = "[0-9]{5}-[0-9]+|[0-9]{8}_[0-9]{6}_[0-9]{5}_[0-9a-z]{5}";
    let uuid = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}";
    Regex::new(&format!(r"^({writer})-{uuid}(-[-0-9a-z]+)?\.parquet$")).expect("a valid pattern")
});

impl Manager {
    pub fn refusal(self, root: &str, format: &str) -> Error {
        let what = match self {
            Self::Delta => "a Delta table",
            Self::Iceberg => "an Iceberg table",
            Self::IcebergData => "the data of an Iceberg table",
            Self::Hudi => "a Hudi table",
            Self::Paimon => "part of a Paimon table",
            Self::DuckLake => "a DuckLake table",
            Self::HiveTransactions => "a transactional Hive table",
            Self::StreamingSink => "the sink of a Spark stream",
        };
        let hint = match self {
            Self::Delta => "Read it through its log, with STORED AS DELTA.",
            Self::Iceberg => "Read it through its catalog, with STORED AS ICEBERG.",
            Self::IcebergData => {
                "Read it through its catalog, with STORED AS ICEBERG. If these are copies whose rows \
                 all count, give them other names than Iceberg's."
            }
            _ => "Have its writer export the rows to a plain folder, or to an Iceberg table.",
        };
        let message = format!("{root} is {what}, and cannot be read as plain {format} files");
        Error::new(SqlState::WRONG_OBJECT_TYPE, message)
            .with_detail("Only its log says which files count. Others have deleted, replaced or uncommitted rows.")
            .with_hint(hint)
    }
}

/// Who manages the folder that holds a folder of this name.
pub fn by_folder(name: &str) -> Option<Manager> {
    // As in base_0000005, delta_0000006_0000006_0000 and base_0000007_v0000031.
    let ids = ["base_", "delta_", "delete_delta_"].iter().find_map(|it| name.strip_prefix(it));
    let is_id = |id: &str| id.len() == 7 && id.starts_with('0') && is_number(id);
    match ids.and_then(|ids| ids.split('_').next()).is_some_and(is_id) {
        true => Some(Manager::HiveTransactions),
        false => LOGS.iter().find(|(log, _)| *log == name).map(|(_, manager)| *manager),
    }
}

/// Who manages a file of this name.
pub fn by_file(name: &str) -> Option<Manager> {
    let json = name.strip_suffix(".gz").unwrap_or(name).strip_suffix(".metadata.json");
    // Versions are named v3, or 00003 and a UUID.
    let version = json.and_then(|it| it.trim_start_matches('v').split(['-', '.']).next());
    let avro = name.strip_suffix(".avro");
    let is_manifest = |stem: &str| {
        stem.starts_with("snap-") || stem.rsplit_once("-m").is_some_and(|it| is_number(it.1))
    };
    if version.is_some_and(is_number) || avro.is_some_and(is_manifest) {
        Some(Manager::Iceberg)
    } else if ICEBERG_DATA.is_match(name) {
        Some(Manager::IcebergData)
    } else if name.strip_prefix("snapshot-").is_some_and(|it| is_number(it) && it.len() < 8) {
        Some(Manager::Paimon)
    } else {
        name.starts_with("ducklake-").then_some(Manager::DuckLake)
    }
}

fn is_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Fails if the local `folder` lies inside a managed one.
pub fn check_above(folder: &Path, search: &Search) -> Result<()> {
    for (child, root) in folder.ancestors().zip(folder.ancestors().skip(1)) {
        let by_log = LOGS.iter().find(|(log, _)| root.join(log).is_dir()).map(|it| it.1);
        let by_metadata = || {
            let entries = child.ends_with(DATA).then(|| root.join(METADATA).read_dir().ok())??;
            entries.flatten().take(NAMES_LOOKED_AT).find_map(|it| by_file(it.file_name().to_str()?))
        };
        if let Some(manager) = by_log.or_else(by_metadata) {
            return Err(search.refusal(manager, &root.display().to_string()));
        }
    }
    Ok(())
}

/// The same in a bucket, as far up as SQL may reach. A store charges for every request, so a query
/// looks only above partitions and `data`, while a new table looks above every folder.
pub async fn check_above_in_bucket(
    folder: &Object,
    search: &Search,
    places: &Places,
) -> Result<()> {
    let (location, mut looks) = (folder.location(), Vec::new());
    let mut below = location.trim_end_matches('/');
    while let Some((root, child)) = below.rsplit_once('/')
        && (search.is_first || child == DATA || hive::parse(child).is_some())
        && let Ok(Place::Bucket(place)) = places.locate(root)
    {
        let logs = LOGS.iter().map(|(log, manager)| (*log, Some(*manager)));
        for (name, manager) in logs.chain((child == DATA).then_some((METADATA, None))) {
            looks.push(check_log(place.child(name), manager, root, search));
        }
        below = root;
    }
    try_join_all(looks).await.map(drop)
}

/// Any object under `log` proves its `manager`. With none given, the objects' names must tell.
async fn check_log(
    log: Object,
    manager: Option<Manager>,
    root: &str,
    search: &Search,
) -> Result<()> {
    let keys = match log.keys(if manager.is_some() { 1 } else { NAMES_LOOKED_AT }).await {
        // The credentials may be for the table's own folder alone.
        Err(denied) if denied.state == SqlState::INSUFFICIENT_PRIVILEGE => Vec::new(),
        keys => keys?,
    };
    match keys.iter().find_map(|key| manager.or_else(|| by_file(key.filename()?))) {
        Some(manager) => Err(search.refusal(manager, root)),
        None => Ok(()),
    }
}
