//! Makes a row of each item of some lists, side by side. The other columns are repeated.
//!
//! DataFusion's operator makes all rows of one list at once, which with a long list and a wide row
//! can be gigabytes. This one ends a batch anywhere.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use datafusion::common::{Result, internal_err};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use pivotwell_dialect::size;
use pivotwell_operators::join::widest_row;
use pivotwell_protocol::UnnestList;
use pivotwell_runtime::batch::{batch_of, cast_strictly};
use pivotwell_runtime::exec::Exec;
use pivotwell_runtime::pace::Pace;

use super::stream::StreamExec;
use super::{Plan, columns_of, position, rename};
use crate::program::Program;

/// Lists of lists are taken apart a level at a time, the deepest first.
pub(super) fn unnest(
    program: &Program,
    lists: &[UnnestList],
    preserve_nulls: bool,
    mut plan: Plan,
) -> Result<Plan> {
    let schema = plan.schema();
    for level in (1..=lists.iter().map(|it| it.depth).max().unwrap_or(0)).rev() {
        let deep = lists.iter().filter(|it| it.depth >= level);
        let places = deep.map(|it| position(&schema, it.list)).try_collect()?;
        plan = one_level(places, preserve_nulls, plan)?;
    }
    let mut columns = columns_of(&schema)?;
    for list in lists {
        columns[position(&schema, list.list)?] = list.element;
    }
    rename(program, plan, &columns)
}

struct Shape {
    /// Of the lists, among the columns.
    places: Vec<usize>,
    /// Whether a NULL list has one NULL item.
    preserve_nulls: bool,
    output: SchemaRef,
}

fn one_level(places: Vec<usize>, preserve_nulls: bool, input: Plan) -> Result<Plan> {
    let mut fields = input.schema().fields().to_vec();
    for &at in &places {
        let item = item_of(fields[at].data_type())?.data_type().clone();
        fields[at] = Arc::new(fields[at].as_ref().clone().with_data_type(item).with_nullable(true));
    }
    let output = Arc::new(Schema::new(fields));
    let shape = Arc::new(Shape { places, preserve_nulls, output: output.clone() });
    let exec = StreamExec::new("UnnestExec", input, move |input, context| {
        let (shape, batch_rows) = (shape.clone(), context.session_config().batch_size());
        let next = |mut own: Items| async { Ok(own.next().await?.map(|rows| (rows, own))) };
        let items = input.map(move |batch| Items::new(shape.clone(), batch?, batch_rows));
        items.map_ok(move |items| stream::try_unfold(items, next)).try_flatten().boxed()
    });
    Ok(exec.with_schema(output).into_plan())
}

fn item_of(list: &DataType) -> Result<&FieldRef> {
    use DataType::{FixedSizeList, LargeList, LargeListView, List, ListView};
    match list {
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) => Ok(item),
        FixedSizeList(item, _) => Ok(item),
        other => internal_err!("{other} is not a list"),
    }
}

/// What is left of the rows that one batch makes.
struct Items {
    shape: Arc<Shape>,
    batch: RecordBatch,
    lists: Vec<ListArray>,
    most_rows: usize,
    /// The next item is the `nth` of this `row`.
    row: usize,
    nth: usize,
    pace: Pace,
}

impl Items {
    fn new(shape: Arc<Shape>, batch: RecordBatch, batch_rows: usize) -> Result<Self> {
        let list = |&at: &usize| -> Result<ListArray> {
            let column = batch.column(at);
            let plain = DataType::List(item_of(column.data_type())?.clone());
            Ok(cast_strictly(column, &plain)?.as_list().clone())
        };
        let lists = shape.places.iter().map(list).try_collect()?;
        let repeated = (0..batch.num_columns()).filter(|at| !shape.places.contains(at));
        let widest = widest_row(&batch.project(&repeated.collect_vec())?);
        let most_rows = size::rows_that_fit(widest).min(batch_rows);
        Ok(Self { shape, batch, lists, most_rows, row: 0, nth: 0, pace: Pace::new() })
    }

    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        self.pace.tick().await;
        let (mut rows, mut items) = (Vec::new(), vec![Vec::new(); self.lists.len()]);
        while self.row < self.batch.num_rows() && rows.len() < self.most_rows {
            let (row, of_null) = (self.row, usize::from(self.shape.preserve_nulls));
            let length = |it: &ListArray| it.is_valid(row).then(|| it.value_length(row) as usize);
            let longest = self.lists.iter().map(|it| length(it).unwrap_or(of_null)).max();
            let longest = longest.unwrap_or(0);
            let taken = self.nth..longest.min(self.nth + self.most_rows - rows.len());
            rows.resize(rows.len() + taken.len(), row as u32);
            for (list, items) in self.lists.iter().zip(&mut items) {
                let (first, length) = (list.offsets()[row] as usize, length(list).unwrap_or(0));
                items.extend(
                    taken.clone().map(|nth| (nth < length).then_some((first + nth) as u32)),
                );
            }
            (self.row, self.nth) =
                if taken.end == longest { (row + 1, 0) } else { (row, taken.end) };
        }
        if rows.is_empty() {
            return Ok(None);
        }
        let (rows, items) = (UInt32Array::from(rows), items.into_iter().map(UInt32Array::from));
        let items = items.collect_vec();
        let column =
            |(at, own): (usize, &ArrayRef)| match self.shape.places.iter().position(|&it| it == at)
            {
                Some(nth) => take(self.lists[nth].values(), &items[nth], None),
                None => take(own, &rows, None),
            };
        let columns = self.batch.columns().iter().enumerate().map(column).try_collect()?;
        Ok(Some(batch_of(self.shape.output.clone(), columns, rows.len())?))
    }
}
