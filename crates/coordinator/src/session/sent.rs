//! How types and names travel between a session and its sandbox.

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use pivotwell_catalog::encoding::SentSchema;
use pivotwell_protocol::Result;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::sync::Arc;

/// As a schema of one field.
#[derive(Serialize, Deserialize)]
pub struct SentType(SentSchema);

impl From<DataType> for SentType {
    fn from(data_type: DataType) -> Self {
        Self(SentSchema(Arc::new(Schema::new(vec![Field::new("", data_type, true)]))))
    }
}

impl From<SentType> for DataType {
    fn from(SentType(SentSchema(schema)): SentType) -> Self {
        schema.fields().first().map_or(Self::Null, |field| field.data_type().clone())
    }
}

/// For `#[serde(with)]`.
pub mod optional_type {
    use super::*;

    pub fn serialize<S: Serializer>(it: &Option<DataType>, to: S) -> Result<S::Ok, S::Error> {
        it.clone().map(SentType::from).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<DataType>, D::Error> {
        Ok(Option::<SentType>::deserialize(from)?.map(DataType::from))
    }
}

/// For `#[serde(with)]`: a name travels as it is written.
pub mod object_name {
    use super::*;

    pub fn serialize<S: Serializer>(name: &ast::ObjectName, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(name)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<ast::ObjectName, D::Error> {
        let parser = Parser::new(&GenericDialect).try_with_sql(&String::deserialize(from)?);
        parser.and_then(|mut it| it.parse_object_name(false)).map_err(D::Error::custom)
    }
}
