# Versioned tables

**This is a design. None of it is built or measured.** What it says of today's code was read from the code. Paths are under `crates/`.

At `40717ff6`, among a million files, a lookup took 3 s and an insert 1 s. `catch_up` clones a table's entries at each commit.
`Storage::list`, `TableServer::restore` and `translate.rs::scan` copy them for each query, and `Origin::encode` journals them.
The rule that replaces this: **an event costs what it touches, never what exists.**

## The types

They go in a new pure crate, `snapshot`, below `catalog` and `planner`. Only `FieldId`, `Home` and `Deletions` go in `protocol`.

```rust
pub struct FieldId(u32); // Never used again in its table. `ColumnId` is taken: it is a query's.
pub struct Home(u16);    // One of 16,384. A hint for locality, on which no answer depends.

/// `stored_files.record`. Postcard encodes by position, so a change adds a variant and a migration.
pub enum VersionedFile { V1(FileRecord) }
pub struct FileRecord {
    pub source: FileSource,
    pub size: Bytes, pub decoded_size: Bytes,
    pub rows: Rows,              // Deleted ones too, so that positions never move.
    pub group_rows: u32,         // Where cuts are cheapest. Row groups stay in the footer.
    pub row_numbers: RowNumbers,
    pub level: u8,               // 0 as written. Compaction raises it. The last is for files of strays.
    pub start: u128,             // The clustering key's least ordinal, or else the first row number.
    pub home: Home,
    pub bounds: PackedBounds,    // One allocation. `get(FieldId) -> ColumnBounds`, unknown if absent.
}
pub enum FileSource { Stored { id: FileId, checksum: u64 }, External(Arc<File>) }
pub enum RowNumbers { None, Runs(Box<[Range<u64>]>), InColumn { least: u64, most: u64 } }

/// True of every row, deleted or not. Unknown is `Span::ALL` with both flags set.
pub struct ColumnBounds {
    pub values: Span,            // All but NULL and NaN. `Span::NONE` if there are no others.
    pub may_have_null: bool, pub may_have_nan: bool,
    pub core: Option<Core>,
}
/// Each row is in one of up to four spans, or is a stray and lies in `stray_rows`. NULL and NaN are strays.
pub struct Core { pub spans: Box<[Span]>, pub strays: Rows, pub stray_rows: Box<[Range<u64>]> }

/// All of a file's deleted positions, as the Roaring bitmap of `File::deleted`. A large one is a stored file.
pub enum Deletions { Inline(bytes::Bytes), Stored { id: FileId, checksum: u64, size: Bytes } }
pub struct FileKey { level: u8, start: u128, added: u64, ordinal: u32 } // The order of a table.
pub struct FileEntry { pub key: FileKey, pub record: FileRecord, pub deleted: Option<(Rows, Deletions)> }

/// Each field combines in any grouping, so none depends on the tree's shape.
pub struct Summary { files: u64, rows: Rows, deleted: Rows, size: Bytes, bounds: PackedBounds, digest: u128 }
struct Leaf { entries: Vec<Arc<FileEntry>>, summary: Summary } // Up to 1,024.
pub struct FileTree(rpds::RedBlackTreeMapSync<FileKey, Arc<Leaf>>);
impl FileTree {
    pub fn apply(&self, removed: &[FileKey], added: Vec<Arc<FileEntry>>) -> Self;
    /// The files in `within` that may hold a wanted row, each with the position of its first row.
    pub fn matching(&self, within: Range<u64>, wanted: &Wanted) -> impl Iterator<Item = (u64, &Arc<FileEntry>)>;
}
pub struct Wanted(Vec<(FieldId, ColumnBounds)>); // So `IS NULL` and null-safe keys can be asked for.

/// Replaces `query::Table::files`. It is not `Serialize`. While it lives, its files are pinned.
pub struct TableSnapshot { pub name: SnapshotName, files: FileTree, pin: Arc<dyn Any + Send + Sync> }
pub enum SnapshotName {
    Stored { table: i64, revision: u64, digest: u128, own: Vec<FileEntry> }, // `own`: the transaction's.
    Listed { digest: u128 },                                                 // External, and saved once.
    Inline(Vec<FileEntry>),                                                  // `VALUES` and series.
}

/// In the planner. A position counts a snapshot's rows in the order of `FileKey`.
pub struct Positions(Vec<Range<u64>>);                        // Replaces `Scan::extents`.
pub struct ScanSlice { read: Positions, skipped: Positions, home: Home }
pub struct Cutter { snapshot: Arc<TableSnapshot>, uncut: Positions, wanted: Wanted, windows: u64 }
impl Cutter { pub fn next_window(&mut self, rows_a_slice: Rows, most_files: usize) -> Vec<ScanSlice>; }
```

- **Holders are not in the tree.** They stay in `stored_files.holders` and in a map by `FileId`, so repair changes no snapshot.
  The scheduler looks them up. A worker still gets `Piece::Rows`, which is made as its task is sent.
- **Deletions are not in the record.** `file_deletions (file, added, replaced, changed, rows, vector)` has a row for each version.
  A statement names row numbers, and its commit turns them into positions in whichever files have those rows by then.
- **The tree is in key order, not by home.** Otherwise a lookup would visit every home. The cutter takes a window of files and groups
  it by home. Windows begin at one file and grow, in bit-reversed order as in `spread`, since estimates need each prefix to be a fair sample.
- **Bounds must be packed.** Thirty-two plain `Span`s for each of 3.6 million files are 3.7 GB. Aim at 500 bytes a file in all.

## The library

| Crate | Has | Verdict |
|---|---|---|
| `rpds` 1.2.1, MIT | A persistent ordered map, with no summaries | Use it, over leaves that hold the summaries. Also for holders. |
| `imbl` 7.1.0, MPL-2.0 | The same, as a B-tree | Second choice, for its licence. Try it if the map of holders is too large. |
| `zed-sum-tree` 0.2.0, Apache-2.0 | Summaries in each node, and a filtering cursor | The right shape, but part of an editor. It needs `workspace-hack`, and has twelve children a node. |

A lookup among 3.6 million files then tests 3,500 to 7,000 summaries and a leaf or two. That bends the rule, by an estimated millisecond
at most. If step 1 measures more, add a level behind the same methods. A column whose values are scattered matches every leaf, and
is sifted window by window. How actively each crate is maintained was not checked.

## Commit ids, replicas and takeovers

- A commit's id and its quorum stay as [they are](../docs/catalog.md). A revision is no commit id: `relist` and `purge` raise it too,
  an acceptance makes it leap, and a restored catalog gives it out again. So a snapshot's name has a digest, the wrapping sum of its entries' hashes.
- A new owner takes today's tree and undoes the rows added or replaced since the revision. A wrong digest gives 40001.
  Journals need no migration, since `Origin::decode` refuses other versions.
- Today only the first owner pins files, and `prepare_round` purges nothing while any query is in transit. Save
  `query_pins (query, table, revision)` in the transaction of the journal's part 0, and have `purge` respect it in its own.
- Replay must cut the same slices. So cut only within `QueryExecution::enter`, from journaled inputs, and never by a clock, by
  holders or by the leaves' edges. `most_files` counts files of the window, skipped or not, for the same reason.
- After a purge, `catch_up` reloads the table and `read_manifests` sends every file's id. Keep a bounded `purged_files` for both.
  Recovery sets `purged` on every table to force a reload, and must still do so.
- `replica_records.rs` lists its tables by hand. One that is left out is lost at `RECOVER CATALOG`: here, deleted rows would come back.

## Migration

No data file is rewritten. `tests/upgrades` has the catalogs of all three releases.

| Pitfall | Cure |
|---|---|
| Migrations are SQL only, and records are postcard. | Allow a Rust function in the same transaction. It must be deterministic, since `restore` migrates each backup separately, and take no commit id, since the catalog may be stale. |
| A replica's rows are inserted by position, and `recover` never checks their layout. | Put the layout's number in new records. Recover an older one into a scratch SQLite of its layout, migrate that, and copy it. |
| `migrations::tables` leaves out of backups any name that was ever dropped. | Never rebuild a table under its own name. Test the list against the database's. |
| `numbered_files` derives row numbers from gaps, which holds only while no row is deleted. | Store its result, and a `next_row` for each table. Take numbers in the commit, never in `hold`. |
| A `ZoneKey` hashes a name and a type, so a column that is added again would inherit bounds. | Number the columns from 1, and match keys once. No match means unknown. |
| Zones omit floats, NULL counts and columns after 32. Text keeps 16 bytes. | Old files may have NULL unless the column is `NOT NULL`. Equal ordinals never prove equal values. Give -0 and 0 one ordinal. |
| Old files have no field ids. | Freeze today's names as `MAPPED_NAMES`, which `scan/binding.rs::find` obeys. A later column gets an empty list. `file_types.rs::fits` checks no type of a column with an id, and must for ours. |
| Old files have no home. | One for each distinct set of holders, in sorted order. `NEIGHBOURS` keeps those few. |
| `Sampler` is seeded by the table's name, in `File::location`. | Keep the first name there, or a rename changes repeatable samples. |
| `has_rows_since` and `Snapshot::check` watch only `appended`. | A delete must raise it, and a compaction must not. |

## Steps

Each merges by itself. Those that do not need each other can be built side by side.

| Step | Needs | Owns | Done when |
|---|---|---|---|
| 1. The types and the tree | | `snapshot`, `protocol/src/{ids,zone}.rs` | A property test agrees with a `Vec`, for any order of edits. A benchmark gives time and bytes at 3.6 million. |
| 2. Rust migrations, and replicas of older layouts | | `catalog/src/{migrations,backup,replica_records}.rs` | Each release's backup recovers from that release's replicas. |
| 3. Writers give field ids and full bounds | 1 | `runtime/src/zones.rs`, `filestore/src/writer.rs`, `formats/src/scan/binding.rs`, `executor/src/file_types.rs` | Fuzzed files have no row outside their bounds. |
| 4. The planner reads snapshots, built from today's lists | 1 | `planner/src/{query,plan,translate,skipping,slicing,remainder,sample,first_slices,pipeline}.rs`, `sql/src/lower/scan.rs`, the simulator's tables | No `Extent` is left. Journals use `Inline`. |
| 5. Records, and catching up by changes | 1, 2 | `catalog/src/manifests*`, `tables.rs`, one migration | An insert and a purge read as many rows at a million files as at ten. |
| 6. Queries share the tree | 4, 5 | `coordinator/src/storage/reading.rs`, `driver/file_locations.rs`, `sql/src/tables/{stored,pinned,remote/server}.rs` | `ListedFile` is gone for stored tables. A pin is one `Arc`, not a `Weak` for each file. |
| 7. Journals name snapshots | 6 | `coordinator/src/driver/origin.rs`, `storage/maintenance.rs`, `catalog/src/{recorder,history}.rs` | A takeover after a compaction, a purge and a repair is exact. |
| 8. Slices on demand | 4 | `planner/src/{slicing,stage,remainder,planner}.rs`, `scheduler` | `LIMIT 1` cuts one window. The simulator replays each prefix alike. |
| 9. External tables fill the tree | 6 | `sql/src/tables/{listing,footer,csv,iceberg,remote/listings}.rs` | An unchanged listing shares its tree, and is journaled once. |
| 10. Repair by homes, and replicas in pieces | 5 | `replication`, `coordinator/src/storage/{rounds,catalog_replicas}.rs`, `replica_records.rs` | Memory does not grow with the files. |

- Step 4 loses the planner's skipping of row groups inside a file. Check `tests/test_skipping.py` first: if a lookup becomes
  several tasks, cut a file that matches a narrow filter as one slice. Skipped rows must still count toward some slice's share.
- Step 8 adds `Command::Extend(StageId, Vec<PlannedSlice>)`. Today `slices_left == 0` means that a stage is done. It must then also
  mean that nothing is uncut, and `keep_uncommitted` must keep the uncut positions, or a pivot silently loses rows.
  `Cut::Whole` and `Filing::OneFile` are still cut at once.
- Step 5 fixes the format, so it creates `file_deletions` and replicates it, though nothing fills it yet.
