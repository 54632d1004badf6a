//! How a program is encoded: postcard around DataFusion's protocol buffers and Arrow IPC.

use std::sync::Arc;

use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::expr::Placeholder;
use datafusion_proto::logical_plan::DefaultLogicalExtensionCodec;
use datafusion_proto::logical_plan::from_proto::parse_expr;
use datafusion_proto::logical_plan::to_proto::serialize_expr;
use datafusion_proto::protobuf;
use pivotwell_dialect::Applied;
use pivotwell_protocol::{ColumnId, Csv, TableSample, Target};
use pivotwell_visit::TreeNode;
use prost::Message;
use serde::{Deserialize, Serialize};

use super::{Table, Writing};
use crate::compile::changes::ChangeColumns;
use crate::generator::Generated;

/// Protocol buffers refuse to decode 100 levels of messages, and a level of an expression takes up
/// to three. A taller expression is cut into pieces.
const PIECE_HEIGHT: usize = 24;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Encoded {
    /// It comes first, so that a worker can read it without decoding the rest.
    pub hides_rows: bool,
    pub columns: Vec<Vec<u8>>,
    pub exprs: Vec<EncodedExpr>,
    pub tables: Vec<EncodedTable>,
    pub writing: Option<EncodedWriting>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct EncodedWriting(Target, Vec<u8>, Vec<usize>, ColumnId, Option<ChangeColumns>);

/// The last piece is the root. A placeholder in a piece is the position of an earlier piece.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct EncodedExpr(Vec<Vec<u8>>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum EncodedTable {
    Parquet { name: String, schema: Vec<u8> },
    Csv { schema: Vec<u8>, csv: Csv },
    Batch(bytes::Bytes),
    Series { start: i64, step: i64 },
    Generated(Generated),
    Sampled(Box<EncodedTable>, TableSample),
}

impl Encoded {
    pub fn to_bytes(&self) -> bytes::Bytes {
        postcard::to_stdvec(self).expect("strings, numbers and vectors always encode").into()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        postcard::from_bytes(bytes).map_err(malformed)
    }
}

pub(super) fn encode_type(data_type: &DataType) -> Result<Vec<u8>> {
    Ok(protobuf::ArrowType::try_from(data_type).map_err(unsendable)?.encode_to_vec())
}

pub(super) fn decode_type(bytes: &[u8]) -> Result<DataType> {
    DataType::try_from(&protobuf::ArrowType::decode(bytes).map_err(malformed)?).map_err(malformed)
}

pub(super) fn encode_expr(expr: &Expr) -> Result<EncodedExpr> {
    let mut pieces = Vec::new();
    // The heights of the finished children of each node on the path from the root.
    let heights = std::cell::RefCell::new(vec![0]);
    let descend = |node| {
        heights.borrow_mut().push(0);
        Ok(Transformed::yes(Applied::opened(node)))
    };
    let ascend = |mut node: Expr| {
        let mut heights = heights.borrow_mut();
        let mut height = heights.pop().unwrap_or_default() + 1;
        if height >= PIECE_HEIGHT {
            pieces.push(encode_piece(&node)?);
            let position = (pieces.len() - 1).to_string();
            node = Expr::Placeholder(Placeholder::new_with_field(position, None));
            height = 1;
        }
        if let Some(parent) = heights.last_mut() {
            *parent = height.max(*parent);
        }
        Ok(Transformed::yes(node))
    };
    let root = expr.clone().transform_down_up(descend, ascend).data()?;
    pieces.push(encode_piece(&root)?);
    Ok(EncodedExpr(pieces))
}

fn encode_piece(expr: &Expr) -> Result<Vec<u8>> {
    Ok(serialize_expr(expr, &DefaultLogicalExtensionCodec {}).map_err(unsendable)?.encode_to_vec())
}

pub(super) fn decode_expr(encoded: &EncodedExpr, functions: &TaskContext) -> Result<Expr> {
    let mut pieces: Vec<Option<Expr>> = Vec::new();
    for bytes in &encoded.0 {
        let node = protobuf::LogicalExprNode::decode(bytes.as_slice()).map_err(unsendable)?;
        let piece =
            parse_expr(&node, functions, &DefaultLogicalExtensionCodec {}).map_err(unsendable)?;
        let piece = piece.transform_up(|node| {
            let Expr::Placeholder(Placeholder { id, .. }) = &node else {
                return Ok(Transformed::no(node));
            };
            let earlier = id.parse().ok().and_then(|at: usize| pieces.get_mut(at)?.take());
            earlier.map(Transformed::yes).ok_or_else(|| unsendable(format!("{id} has no value")))
        });
        pieces.push(Some(piece.data()?));
    }
    let root = pieces.pop().flatten().ok_or_else(|| malformed("an expression is empty"))?;
    root.transform_up(|node| Ok(Transformed::yes(Applied::closed(node)))).data()
}

pub(super) fn encode_table(table: &Table) -> Result<EncodedTable> {
    Ok(match table {
        Table::Parquet { name, schema } => {
            EncodedTable::Parquet { name: name.clone(), schema: encode_schema(schema)? }
        }
        Table::Csv { schema, csv } => {
            EncodedTable::Csv { schema: encode_schema(schema)?, csv: csv.clone() }
        }
        Table::Batch(batch) => {
            let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
            writer.write(batch)?;
            EncodedTable::Batch(writer.into_inner()?.into())
        }
        Table::Generated(generated) => EncodedTable::Generated(generated.clone()),
        Table::Sampled(table, sample) => {
            EncodedTable::Sampled(encode_table(table)?.into(), *sample)
        }
        &Table::Series { start, step } => EncodedTable::Series { start, step },
    })
}

pub(super) fn decode_table(encoded: &EncodedTable) -> Result<Table> {
    Ok(match encoded {
        EncodedTable::Parquet { name, schema } => {
            Table::Parquet { name: name.clone(), schema: decode_schema(schema)? }
        }
        EncodedTable::Csv { schema, csv } => {
            Table::Csv { schema: decode_schema(schema)?, csv: csv.clone() }
        }
        EncodedTable::Batch(bytes) => {
            let reader = StreamReader::try_new(bytes.as_ref(), None)?;
            let schema = reader.schema();
            Table::Batch(concat_batches(&schema, &reader.collect::<Result<Vec<_>, _>>()?)?)
        }
        EncodedTable::Generated(generated) => Table::Generated(generated.clone()),
        EncodedTable::Sampled(table, sample) => {
            Table::Sampled(decode_table(table)?.into(), *sample)
        }
        &EncodedTable::Series { start, step } => Table::Series { start, step },
    })
}

pub(super) fn encode_writing(
    Writing { target, schema, new_columns, files, changes }: &Writing,
) -> Result<EncodedWriting> {
    Ok(EncodedWriting(
        target.clone(),
        encode_schema(schema)?,
        new_columns.clone(),
        *files,
        *changes,
    ))
}

pub(super) fn decode_writing(
    EncodedWriting(target, schema, new_columns, files, changes): &EncodedWriting,
) -> Result<Writing> {
    Ok(Writing {
        target: target.clone(),
        schema: decode_schema(schema)?,
        new_columns: new_columns.clone(),
        files: *files,
        changes: *changes,
    })
}

fn encode_schema(schema: &Schema) -> Result<Vec<u8>> {
    Ok(protobuf::Schema::try_from(schema).map_err(unsendable)?.encode_to_vec())
}

fn decode_schema(bytes: &[u8]) -> Result<SchemaRef> {
    let schema = protobuf::Schema::decode(bytes).map_err(malformed)?;
    Ok(Arc::new(Schema::try_from(&schema).map_err(malformed)?))
}

fn unsendable(reason: impl std::fmt::Display) -> DataFusionError {
    DataFusionError::NotImplemented(format!("this cannot be sent to the workers: {reason}"))
}

fn malformed(reason: impl std::fmt::Display) -> DataFusionError {
    internal_datafusion_err!("the query's program is malformed: {reason}")
}
