//! Gives a join in place its way of reading the build table: the ordinary scan, with the keys of each
//! chunk as one more runtime filter.

use std::sync::Arc;

use datafusion::common::{Result, internal_err};
use pivotwell_operators::join::{InPlaceJoinExec, JoinExec};
use pivotwell_operators::runtime_filter::KeyFilter;
use pivotwell_protocol::{BroadcastId, InPlace, Join, Rows, RuntimeFilter, Step, Task};
use pivotwell_runtime::exec::{Exec, Plan};
use tokio::sync::Semaphore;

use super::{Broadcasts, Compiler, Outputs, Progress, TaskEnv, guard, operator, position, select};

/// The planner gives this id to no filter of its own.
const CHUNK_KEYS: BroadcastId = BroadcastId(u32::MAX);

impl Compiler<'_> {
    /// Has `exec`, which runs `join`, read its build side from the table.
    pub(super) fn in_place(&self, join: &Join, in_place: &InPlace, exec: JoinExec) -> Result<Plan> {
        let Some(files) = self.task.build_files.iter().find(|it| it.join == join.id) else {
            return internal_err!("{} names no files for {}", self.task.attempt, join.id);
        };
        let InPlace { mut scan, operators, probe_key, scan_key, chunk_rows } = in_place.clone();
        scan.runtime_filters.push(RuntimeFilter {
            id: CHUNK_KEYS,
            column: scan_key,
            side: Vec::new(),
            key: probe_key,
            rows: Rows(0),
        });
        // The scan of the probe side may hold one of the query's decoders until this scan has ended.
        let task_env = TaskEnv { decoders: Arc::new(Semaphore::new(1)), ..self.task_env.clone() };
        let mut progress = Progress::new(&self.task.fragment);
        progress.scanned = exec.counters().fetched.clone();
        let (progress, filters) = (Arc::new(progress), self.broadcasts.filters.clone());
        let task = Task { build_files: Vec::new(), ..self.task.clone() };
        let (pieces, columns) = (files.pieces.clone(), join.build.columns.clone());

        let read_build = move |keys: KeyFilter| {
            let wanted =
                pieces.iter().filter(|it| keys.spans().is_none_or(|all| it.0.meets_any(all)));
            let wanted = wanted.map(|(_, rows)| rows.clone()).collect();
            let mut broadcasts = Broadcasts { filters: filters.clone(), ..Broadcasts::default() };
            broadcasts.filters.insert(CHUNK_KEYS, Arc::new(keys));
            let compiler = Compiler {
                task: &task,
                task_env: &task_env,
                broadcasts: &broadcasts,
                progress: &progress,
                outputs: Outputs::new(&task, &task_env.store),
                earlier: &[],
                first_step: 0,
            };
            let TaskEnv { program, batch_rows, frugal, .. } = &task_env;
            let mut plan = select(program, compiler.scan(&scan, wanted)?, &scan.output)?;
            for step in &operators {
                plan = guard::before(Some(&Step::Apply(step.clone())), plan);
                plan = operator::apply(program, step, plan, *batch_rows, *frugal)?;
            }
            select(program, guard::before_join(plan), &columns)
        };
        let exec = InPlaceJoinExec {
            key: position(&exec.inputs()[0].schema(), probe_key)?,
            allowed_keys: files.keys.as_slice().into(),
            chunk_rows: chunk_rows.0 as usize,
            read_build: Arc::new(read_build),
            join: exec,
        };
        Ok(exec.into_plan())
    }
}
