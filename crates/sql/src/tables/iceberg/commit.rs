//! Makes the files of one statement a snapshot of an Iceberg table, once.
//!
//! A commit says which snapshot it follows, so the catalog takes at most one of its repetitions. After any answer but
//! success the table is loaded again. If it has this snapshot, the commit has happened. If it has gone on without,
//! no request that is still on its way can succeed, and an append is built anew on what is there now.
//!
//! Files are deleted only when no request that names them can succeed any more.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::io::FileIO;
use iceberg::spec::{
    DataFile, FormatVersion, MAIN_BRANCH, ManifestFile, ManifestList, ManifestListWriter,
    ManifestWriterBuilder, Operation, Snapshot, SnapshotSummaryCollector, SortOrder, Summary,
    TableMetadata, UNASSIGNED_SEQUENCE_NUMBER,
};
use iceberg::{TableRequirement as Require, TableUpdate as Update};
use itertools::Itertools;
use pivotwell_protocol::{Bytes, Error, FolderTarget, Result, SqlState, Target};
use pivotwell_snapshot::WrittenFile;
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};
use uuid::Uuid;

use super::target::{Deed, IcebergTarget};
use super::{data_files, definition, nonsense, normal_form, unreadable};
use crate::tables::reserve::Reserve;
use crate::tables::{Outlet, Tables};

const FOOTERS_AT_ONCE: usize = 32;
/// Of an append, while others commit first.
const MOST_TRIES: u32 = 40;
/// Of a commit whose answer is lost, or a failure of the catalog.
const MOST_TRIES_IN_DOUBT: u32 = 3;
const LARGEST_LIST: Bytes = Bytes::mib(256);
/// In a snapshot's summary.
const TOTALS: [&str; 6] =
    ["records", "data-files", "files-size", "delete-files", "position-deletes", "equality-deletes"];

pub struct IcebergWrite {
    pub target: IcebergTarget,
    tables: Tables,
    id: Uuid,
    /// The folder of its data, as the metadata spells it.
    data: String,
    /// Its files of metadata.
    made: Vec<Outlet>,
    /// Its manifest, unless it has no rows, and what that adds to the table.
    added: (Option<ManifestFile>, HashMap<String, String>),
    /// A request may have made its files the table's, or may yet.
    is_in_doubt: bool,
}

impl IcebergWrite {
    pub async fn begin(target: IcebergTarget, tables: Tables) -> Result<Self> {
        let id = Uuid::new_v4();
        let data = format!("{}/{id}", folder_of(&target.base, "data"));
        tables.outlet(&folder_of(&target.base, "metadata"))?.create().await?;
        tables.outlet(&data)?.create().await?;
        let (made, added) = Default::default();
        Ok(Self { target, tables, id, data, made, added, is_in_doubt: false })
    }

    /// Where the workers write, and which columns.
    pub fn destination(&self) -> Result<(Target, SchemaRef)> {
        let (columns, partition_keys) = self.target.written_columns()?;
        let location = self.tables.outlet(&self.data)?.location();
        let extension = "parquet".into();
        Ok((
            Target::Folder(FolderTarget { location, csv: None, extension, partition_keys }),
            columns,
        ))
    }

    /// Writes the manifest of these `files`.
    pub async fn add(&mut self, files: &[WrittenFile]) -> Result<()> {
        let (target, places) = (&self.target, &*self.tables.0.places);
        let described = files.iter().map(|it| {
            data_files::describe(&it.file, format!("{}/{}", self.data, name_of(it)), target, places)
        });
        let described = stream::iter(described.collect_vec()).buffered(FOOTERS_AT_ONCE);
        let described: Vec<DataFile> = described.try_collect().await?;
        if described.is_empty() {
            return Ok(());
        }
        let (location, memory) = (self.new_location("m0"), FileIO::new_with_memory());
        let output = memory.new_output(&location).map_err(unreadable)?;
        let (schema, spec) = (target.schema.clone(), Arc::new(target.spec.clone()));
        let id = Some(self.snapshot_id());
        let mut manifest =
            ManifestWriterBuilder::new(output, id, schema.clone(), (*spec).clone()).build_v2_data();
        let mut summary = SnapshotSummaryCollector::default();
        for file in described {
            summary.add_file(&file, schema.clone(), spec.clone());
            manifest.add_file(file, UNASSIGNED_SEQUENCE_NUMBER).map_err(unreadable)?;
        }
        let manifest = manifest.write_manifest_file().await.map_err(|cause| {
            Error::unsupported("writing a manifest for this table").with_detail(cause.to_string())
        })?;
        self.added = (Some(manifest), summary.build());
        self.upload(&memory, &location).await
    }

    pub async fn commit(&mut self) -> Result<()> {
        if self.target.deed == Deed::Append && self.added.0.is_none() {
            return Ok(());
        }
        let outcome = self.commit_until_known().await;
        outcome.map_err(|error| match self.is_in_doubt {
            true => {
                let message = format!("it is not known whether {} was written", self.target.path);
                Error::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, message)
                    .with_detail(format!("{}.", error.message))
                    .with_hint(format!("If it was, it has the snapshot {}.", self.snapshot_id()))
            }
            false => error,
        })
    }

    async fn commit_until_known(&mut self) -> Result<()> {
        let (rest, path) = (self.target.rest.clone(), self.target.path.clone());
        let (url, mut doubts) = (rest.table_url(&path).await?, 0);
        for tries in 1..=MOST_TRIES {
            let request = self.request(tries).await?;
            let answer = rest.ask(Method::POST, &url, Some(&request)).await;
            let is_conflict = answer.as_ref().is_ok_and(|it| it.status == StatusCode::CONFLICT);
            let is_refused = answer.as_ref().is_ok_and(|it| {
                it.status.is_client_error() && it.status.as_u16() != 408 && !it.follows_doubt
            });
            let error = match answer {
                Ok(answer) if answer.status.is_success() => return Ok(()),
                Ok(answer) => rest.refusal(&answer),
                Err(error) => error,
            };
            self.is_in_doubt |= !is_refused;
            let now = rest.load_exactly(&path).await?;
            if now.as_ref().is_some_and(|it| self.has_happened(it)) {
                return Ok(());
            }
            let has_gone_on = self.has_gone_on(now.as_ref());
            // A table that was dropped may have had this snapshot.
            self.is_in_doubt &= !has_gone_on || !self.is_same_table(now.as_ref());
            doubts += u32::from(!is_conflict);
            match now {
                Some(now) if self.can_follow(&now) => self.target.base = now,
                None if self.target.deed == Deed::Create => {}
                _ if self.target.deed == Deed::Create => {
                    self.is_in_doubt = false;
                    return Err(definition::exists(&self.target.definition.name));
                }
                _ => return Err(self.conflict()),
            }
            if is_refused && !is_conflict || doubts >= MOST_TRIES_IN_DOUBT {
                return Err(error);
            }
            let longest = 10 << tries.min(6);
            tokio::time::sleep(Duration::from_millis(rand::random_range(0..longest))).await;
        }
        Err(self.conflict())
    }

    /// Deletes what lost attempts have written beside the `committed` files, or all if it has failed.
    pub async fn clean_up(&self, committed: Option<&[WrittenFile]>) {
        let cleaning = async {
            let data = self.tables.outlet(&self.data)?;
            match committed {
                Some(files @ [_, ..]) => {
                    data.remove_all_but(&files.iter().map(name_of).collect_vec()).await
                }
                Some([]) => data.remove_folder().await,
                None if self.is_in_doubt => Ok(()),
                None => {
                    for file in &self.made {
                        file.remove_file().await?;
                    }
                    data.remove_folder().await
                }
            }
        };
        if let Err(error) = cleaning.await {
            tracing::warn!(%error, folder = self.data, "files of no Iceberg snapshot are left");
        }
    }

    fn snapshot_id(&self) -> i64 {
        let (high, low) = self.id.as_u64_pair();
        ((high ^ low) >> 1) as i64
    }

    fn is_same_table(&self, now: Option<&TableMetadata>) -> bool {
        now.is_some_and(|it| it.uuid() == self.target.base.uuid())
    }

    fn has_happened(&self, now: &TableMetadata) -> bool {
        now.snapshot_by_id(self.snapshot_id()).is_some()
    }

    fn has_gone_on(&self, now: Option<&TableMetadata>) -> bool {
        now.and_then(TableMetadata::current_snapshot_id) != self.target.base.current_snapshot_id()
    }

    /// Whether its files still fit the table, and it would undo nobody's change.
    fn can_follow(&self, now: &TableMetadata) -> bool {
        let IcebergTarget { base, deed, .. } = &self.target;
        let shape = |it: &TableMetadata| {
            let last_ids = (it.last_column_id(), it.last_partition_id());
            (it.uuid(), it.current_schema_id(), it.default_partition_spec_id(), last_ids)
        };
        shape(now) == shape(base)
            && now.format_version() == FormatVersion::V2
            && (*deed == Deed::Append || *deed != Deed::Create && !self.has_gone_on(Some(now)))
    }

    fn conflict(&self) -> Error {
        let message =
            format!("Iceberg table {} was changed during the statement", self.target.path);
        Error::new(SqlState::SERIALIZATION_FAILURE, message)
            .with_hint("Nothing was written. Run the statement again.")
    }

    async fn request(&mut self, number: u32) -> Result<Value> {
        let snapshot = self.snapshot(number).await?;
        let IcebergTarget { base, schema, spec, deed, path, .. } = &self.target;
        let (is_new, mut updates) = (*deed == Deed::Create, Vec::new());
        let requirements = match is_new {
            true => vec![Require::NotExist],
            false => vec![
                Require::UuidMatch { uuid: base.uuid() },
                Require::RefSnapshotIdMatch {
                    r#ref: MAIN_BRANCH.into(),
                    snapshot_id: base.current_snapshot_id(),
                },
                Require::CurrentSchemaIdMatch { current_schema_id: base.current_schema_id() },
                Require::DefaultSpecIdMatch { default_spec_id: base.default_partition_spec_id() },
                Require::LastAssignedFieldIdMatch { last_assigned_field_id: base.last_column_id() },
                Require::LastAssignedPartitionIdMatch {
                    last_assigned_partition_id: base.last_partition_id(),
                },
            ],
        };
        if is_new {
            updates.push(Update::AssignUuid { uuid: base.uuid() });
            updates.push(Update::UpgradeFormatVersion { format_version: FormatVersion::V2 });
        }
        if self.target.is_defined_anew() {
            let (schema_id, spec_id) = (schema.schema_id(), spec.spec_id());
            if is_new || base.schema_by_id(schema_id).is_none() {
                updates.push(Update::AddSchema { schema: (**schema).clone() });
            }
            updates.push(Update::SetCurrentSchema { schema_id });
            if is_new || base.partition_spec_by_id(spec_id).is_none() {
                updates.push(Update::AddSpec { spec: spec.clone().into_unbound() });
            }
            updates.push(Update::SetDefaultSpec { spec_id });
            if is_new || base.sort_order_by_id(0).is_none() {
                updates.push(Update::AddSortOrder { sort_order: SortOrder::unsorted_order() });
            }
            updates.push(Update::SetDefaultSortOrder { sort_order_id: 0 });
        }
        if is_new {
            updates.push(Update::SetLocation { location: base.location().into() });
            updates.push(Update::SetProperties { updates: base.properties().clone() });
        }
        updates.push(Update::AddSnapshot { snapshot });
        // The branch keeps its rules for how long snapshots stay.
        let whole = serde_json::to_value(base).map_err(Error::internal)?;
        let mut branch = whole["refs"][MAIN_BRANCH].as_object().cloned().unwrap_or_default();
        branch.retain(|_, value| !value.is_null());
        branch.insert("action".into(), "set-snapshot-ref".into());
        branch.insert("ref-name".into(), MAIN_BRANCH.into());
        branch.insert("type".into(), "branch".into());
        branch.insert("snapshot-id".into(), self.snapshot_id().into());
        let updates = updates.iter().map(|it| json!(it)).chain([branch.into()]).collect_vec();
        let identifier = json!({"namespace": path.namespace, "name": path.name});
        Ok(json!({"identifier": identifier, "requirements": requirements, "updates": updates}))
    }

    /// Writes its list of manifests. One that replaces the rows has no parent, as after Spark's `REPLACE TABLE`.
    async fn snapshot(&mut self, number: u32) -> Result<Snapshot> {
        let IcebergTarget { base, deed, schema, .. } = &self.target;
        let parent = base.current_snapshot().filter(|_| *deed == Deed::Append);
        let (id, parent_id) = (self.snapshot_id(), parent.map(|it| it.snapshot_id()));
        let earlier = match parent {
            Some(parent) => self.manifests_of(parent.manifest_list()).await?,
            None => Vec::new(),
        };
        let mut counts = self.added.1.clone();
        for total in TOTALS {
            let count =
                |of: &HashMap<_, String>, name| of.get(&format!("{name}-{total}"))?.parse().ok();
            let before: Option<u64> =
                parent.map_or(Some(0), |it| count(&it.summary().additional_properties, "total"));
            let now = before.map(|it| it + count(&counts, "added").unwrap_or(0));
            counts.extend(now.map(|it| (format!("total-{total}"), it.to_string())));
        }
        counts.insert("engine-name".into(), "pivotwell".into());
        let operation =
            if self.target.overwrites() { Operation::Overwrite } else { Operation::Append };
        let location = self.new_location(&format!("snap-{id}-{number}"));
        let snapshot = Snapshot::builder()
            .with_snapshot_id(id)
            .with_parent_snapshot_id(parent_id)
            .with_sequence_number(base.next_sequence_number())
            .with_timestamp_ms(chrono::Utc::now().timestamp_millis().max(base.last_updated_ms()))
            .with_manifest_list(&location)
            .with_summary(Summary { operation, additional_properties: counts })
            .with_schema_id(schema.schema_id())
            .build();
        let memory = FileIO::new_with_memory();
        let writing = async {
            let output = memory.new_output(&location)?.writer().await?;
            let mut list =
                ManifestListWriter::v2(output, id, parent_id, snapshot.sequence_number());
            list.add_manifests(self.added.0.clone().into_iter().chain(earlier))?;
            list.close().await
        };
        writing.await.map_err(unreadable)?;
        self.upload(&memory, &location).await.map(|()| snapshot)
    }

    async fn manifests_of(&self, list: &str) -> Result<Vec<ManifestFile>> {
        let file = self.tables.0.places.read_whole(list, LARGEST_LIST).await?;
        let size = file.len();
        let decode = move || -> normal_form::Outcome<_> {
            let file = normal_form::manifest_list(&file)?;
            Ok(ManifestList::parse_with_version(&file, FormatVersion::V2)?)
        };
        let list = Reserve::default().decode(list, size, decode).await?;
        Ok(list.map_err(|cause| nonsense(&*cause))?.consume_entries().into_iter().collect())
    }

    fn new_location(&self, name: &str) -> String {
        format!("{}/{}-{name}.avro", folder_of(&self.target.base, "metadata"), self.id)
    }

    async fn upload(&mut self, memory: &FileIO, location: &str) -> Result<()> {
        let content = memory.new_input(location).map_err(unreadable)?.read().await;
        let outlet = self.tables.outlet(location)?;
        self.made.push(outlet.clone());
        outlet.write(content.map_err(unreadable)?).await
    }
}

fn folder_of(table: &TableMetadata, kind: &str) -> String {
    let usual = format!("{}/{kind}", table.location().trim_end_matches('/'));
    let given = table.properties().get(&format!("write.{kind}.path"));
    given.map_or(usual, |it| it.trim_end_matches('/').into())
}

fn name_of(written: &WrittenFile) -> &str {
    written.file.location.rsplit('/').next().unwrap_or_default()
}
