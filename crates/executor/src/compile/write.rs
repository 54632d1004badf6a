//! Ends the result's pipeline in Parquet files, if the query has a target.

use std::sync::Arc;

use datafusion::common::Result;
use futures::{FutureExt, StreamExt};
use pivotwell_formats::write::{Destination, write_files};
use pivotwell_protocol::{Layout, Sink, Target};
use pivotwell_runtime::exec::Exec;

use super::stream::StreamExec;
use super::{Plan, TaskEnv, select};
use crate::program::Writing;

/// Where a worker puts the files of each kind of target.
pub type Destinations = dyn Fn(&Target) -> Result<Arc<dyn Destination>> + Send + Sync;

/// The plan whose rows are to be stored, and how.
pub(super) fn if_asked(rows: Plan, sink: &Sink, task_env: &TaskEnv) -> Result<(Plan, Sink)> {
    let program = &task_env.program;
    let writing = program.writing().filter(|_| sink.layout == Layout::Result);
    let Some(Writing { target, schema, new_columns, files, changes }) = writing.cloned() else {
        return Ok((rows, sink.clone()));
    };
    let destination = (task_env.destinations)(&target)?;
    let (rows, result) = (select(program, rows, &sink.columns)?, program.schema(&[files])?);
    let yielded = result.clone();
    let exec = StreamExec::new("WriteExec", rows, move |batches, context| {
        let (schema, destination, result) = (schema.clone(), destination.clone(), result.clone());
        let (reports, new_columns) = (result.clone(), new_columns.clone());
        let write = |rows| {
            write_files(
                rows,
                schema,
                new_columns,
                destination,
                crate::print::print,
                result,
                context,
            )
        };
        match changes {
            Some(columns) => super::changes::divide(batches, columns, reports, write),
            None => write(batches).into_stream().boxed(),
        }
    });
    Ok((exec.with_schema(yielded).into_plan(), Sink { columns: vec![files], ..sink.clone() }))
}
