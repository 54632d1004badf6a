//! A task that scans a table or joins one in place, before its files have been named.
//!
//! Naming a file means finding its entry and its holders, and a large cluster reads several hundred
//! thousand files a second. So the scheduler leaves that to whoever sends the task, on any thread.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pivotwell_planner::query::Positions;
use pivotwell_planner::{BuildTables, StageScan};
use pivotwell_protocol::{DiskId, FileId, FileRows, Holder, JoinId, Order, Piece, Task, WorkerId};

use crate::workers::ServingDisks;

#[derive(Debug)]
pub struct ScanTask {
    pub(crate) task: Task,
    pub(crate) scan: Option<StageScan>,
    pub(crate) positions: Positions,
    pub(crate) build_tables: BuildTables,
    /// The joins that failed when a committed slice had to be computed again.
    pub(crate) refused: BTreeSet<JoinId>,
    /// The copies that a search has found, of files that a worker had missed.
    pub(crate) found: Arc<BTreeMap<FileId, Vec<Arc<Holder>>>>,
    pub(crate) serving: ServingDisks,
    /// Of the worker that is to run it.
    pub(crate) own_disk: Option<DiskId>,
    /// The worker that it races, or makes a second source for.
    pub(crate) raced: Option<WorkerId>,
    /// The holder that has consented to its reads.
    pub(crate) lender: Option<WorkerId>,
}

impl ScanTask {
    /// The task asks for the files that its worker lacks at its lender, or else where they will come
    /// soonest, and asks the raced worker last.
    pub fn into_order(self) -> Order {
        let Self {
            mut task,
            scan,
            positions,
            build_tables,
            refused,
            found,
            serving,
            own_disk,
            raced,
            lender,
        } = self;
        let delay = |holder: &Arc<Holder>| {
            let worker = serving.get(&holder.disk);
            worker.map_or((true, true, u64::MAX), |&(id, slowness)| {
                (Some(id) != lender, Some(id) == raced, slowness)
            })
        };
        let order_holders = |rows: &mut FileRows| {
            if rows.file.stored.is_some()
                && let Some(stored) = &mut Arc::make_mut(&mut rows.file).stored
            {
                found.get(&stored.id).inspect(|found| stored.holders.clone_from(found));
                if stored.holders.iter().all(|holder| Some(holder.disk) != own_disk) {
                    stored.holders.sort_by_key(delay);
                }
            }
        };
        if let Some(scan) = &scan {
            let ranges = build_tables.probe_order(scan, &positions).into_iter();
            for mut rows in scan.files(ranges).chain(scan.files_of_later_parts()) {
                order_holders(&mut rows);
                task.slice.pieces.push(Piece::Rows(rows));
            }
        }
        if let Some((field, scan)) = task.fragment.own_keys_field().zip(scan.as_ref()) {
            task.own_keys = scan.table.files().keys_only_at(field, &positions);
        }
        task.build_files = build_tables.files_for(scan.as_ref(), &positions, &refused);
        let joined = task.build_files.iter_mut().flat_map(|files| &mut files.pieces);
        joined.for_each(|(_, rows)| order_holders(rows));
        Order::Run(task)
    }
}
