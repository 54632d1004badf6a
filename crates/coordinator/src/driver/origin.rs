//! What a query began with: part 0 of its journal.
//!
//! A new owner plans from this and never from the SQL, so the files, the statistics and `now()` are
//! the ones that the first owner pinned. Of a stored table it has only the revision. All but the version
//! is compressed, since lists of external files are long.

use std::io::BufWriter;
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use arrow::ipc::convert::{IpcSchemaEncoder, fb_to_schema};
use arrow::ipc::root_as_schema;
use arrow::ipc::writer::DictionaryTracker;
use pivotwell_catalog::Catalog;
use pivotwell_planner::query::Query;
use pivotwell_planner::{Capacity, Planner};
use pivotwell_protocol::{Error, QueryId, Result, Settings, SqlState};
use pivotwell_snapshot::SnapshotName;
use pivotwell_transport::control;
use serde::{Deserialize, Serialize};

use super::ordering::Ordering;
use super::parking::ParkingTerms;

/// A list of external files with more is saved apart, once for all the queries that find the same.
const MOST_INLINE_ROW_GROUPS: u64 = 512;

#[derive(Serialize, Deserialize)]
pub struct Origin {
    pub query: Query,
    pub settings: Settings,
    pub capacity: Capacity,
    pub program: bytes::Bytes,
    pub outline: Option<String>,
    pub parking: ParkingTerms,
}

impl Origin {
    /// Has the catalog keep its large listings, so that it can be encoded without them.
    pub fn save_listings(&mut self, query: QueryId, catalog: &Catalog) -> Result<()> {
        for snapshot in self.query.tables.iter_mut().map(|table| &mut table.files) {
            let is_large = snapshot.files().summary().row_groups > MOST_INLINE_ROW_GROUPS;
            if is_large && *snapshot.name() == SnapshotName::Inline {
                catalog.keep_listing(query, snapshot.files())?;
                snapshot.name_by_digest();
            }
        }
        Ok(())
    }

    pub fn encode(&self, schema: &Schema) -> Result<bytes::Bytes> {
        let mut dictionaries = DictionaryTracker::new(false);
        let mut encoder = IpcSchemaEncoder::new().with_dictionary_tracker(&mut dictionaries);
        let schema = encoder.schema_to_fb(schema);
        let version = postcard::to_stdvec(&control::version()).map_err(Error::internal)?;
        let packer = BufWriter::new(zstd::Encoder::new(version, 1).map_err(Error::internal)?);
        let written = postcard::to_io(&(schema.finished_data(), self), packer);
        let packer = written.map_err(Error::internal)?.into_inner().map_err(Error::internal)?;
        packer.finish().map(Into::into).map_err(Error::internal)
    }

    pub fn decode(encoded: &[u8]) -> Result<(Self, SchemaRef)> {
        let (version, rest): (&str, _) =
            postcard::take_from_bytes(encoded).map_err(Error::internal)?;
        if version != control::version() {
            let message = format!(
                "the query began under version {version}, and this is {}",
                control::version()
            );
            return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message)
                .with_hint("Run the query again."));
        }
        let rest = zstd::decode_all(rest).map_err(Error::internal)?;
        let (schema, origin): (Vec<u8>, _) =
            postcard::from_bytes(&rest).map_err(Error::internal)?;
        let schema = fb_to_schema(root_as_schema(&schema).map_err(Error::internal)?);
        Ok((origin, Arc::new(schema)))
    }

    /// Plan version 1, and the program.
    pub fn plan(self, ordering: &Ordering) -> Result<(Planner, bytes::Bytes)> {
        let Self { query, settings, capacity, program, .. } = self;
        Ok((ordering.run(|| Planner::new(query, settings, capacity))?, program))
    }
}

/// The tables that the query with this origin reads, each with its revision. If it cannot be decoded,
/// nobody can go on with it.
pub fn stored_tables_of(encoded: &[u8]) -> Vec<(i64, u64)> {
    let tables = Origin::decode(encoded).map(|(origin, _)| origin.query.tables).unwrap_or_default();
    let stored = tables.iter().filter_map(|it| match *it.files.name() {
        SnapshotName::Stored { table, revision, .. }
        | SnapshotName::Past { table, revision, .. } => Some((table, revision)),
        SnapshotName::Inline | SnapshotName::Listed { .. } => None,
    });
    stored.collect()
}
