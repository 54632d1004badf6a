//! Prepared statements. The handle is the statement, with any values that are bound to it, so the
//! coordinator keeps nothing for one, and every coordinator can run it.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use arrow_flight::FlightData;
use arrow_flight::sql::ActionCreatePreparedStatementResult;
use bytes::Bytes;
use pivotwell_protocol::{Error, Result, SqlState};
use prost::Message;

use super::client::Client;
use super::contract::malformed;
use super::flight_session::{FlightSession, Turn};
use super::pages::{client_schema, schema_bytes};
use super::parameters;
use super::pass::HandleOrigin;
use super::stand_ins::OwnType;
use super::transactions::Scope;
use pivotwell_coordinator::blocking::blocking;
use pivotwell_coordinator::memory::bounded;
use pivotwell_coordinator::session::{Description, Parameter, Statement};

#[derive(Clone, Message)]
pub struct Prepared {
    #[prost(string, tag = "1")]
    pub sql: String,
    #[prost(message, repeated, tag = "2")]
    pub values: Vec<FlightData>,
    /// The transaction that it was prepared in, and runs in. ADBC's passes tell of that instead.
    #[prost(bytes = "bytes", optional, tag = "3")]
    pub transaction: Option<Bytes>,
    /// Of each parameter.
    #[prost(enumeration = "OwnType", repeated, tag = "4")]
    pub own_types: Vec<i32>,
    /// Only Go's handles that name no transaction have one.
    #[prost(message, optional, tag = "5")]
    pub origin: Option<HandleOrigin>,
}

impl Prepared {
    pub fn new(sql: &str) -> Self {
        Self { sql: sql.into(), ..Self::default() }
    }

    pub fn of_handle(handle: Bytes) -> Result<Self> {
        Self::decode(handle).map_err(malformed)
    }

    pub fn handle(&self) -> Bytes {
        self.encode_to_vec().into()
    }

    /// Whether its values are in columns of other names than [`Self::created`] gives them.
    pub fn binds_own_columns(&self) -> bool {
        let names = parameters::names(&self.values);
        names.into_iter().zip(1..).any(|(name, number)| name != parameter_name(number))
    }

    /// The values for each time that it is to run.
    pub async fn runs(&self) -> Result<Vec<Vec<Parameter>>> {
        let values = self.values.clone();
        let has_batches = values.iter().filter(|it| !it.data_header.is_empty()).count() > 1;
        // Columns without a batch are an empty table of values. With neither, nothing was bound.
        if !has_batches && parameters::names(&values).is_empty() {
            return Ok(vec![Vec::new()]);
        }
        let own_types: Vec<_> = self.own_types().collect();
        blocking(move || {
            let mut runs = bounded(|| parameters::decode(&values))?;
            for (bound, own) in runs.iter_mut().flat_map(|run| run.iter_mut().zip(&own_types)) {
                own.restore(bound)?;
            }
            Ok(runs)
        })
        .await
    }

    /// The values of a statement whose rows are wanted.
    pub async fn only_run(&self) -> Result<Vec<Parameter>> {
        let mut runs = self.runs().await?;
        if runs.len() > 1 {
            let message = format!("a query takes one row of parameters, not {}", runs.len());
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
                .with_hint("Bind a list, as in WHERE id = ANY($1)."));
        }
        Ok(runs.pop().unwrap_or_default())
    }

    /// Several statements have no description, since each may depend on those before it.
    pub async fn describe(
        &self,
        flight_session: &Arc<FlightSession>,
        scope: Scope,
    ) -> Result<Description> {
        let (sql, bound) = (self.sql.clone(), self.only_run().await?);
        let work = |session: Turn| async move {
            let statements = session.parse_with_marks(&sql).await?;
            if statements.iter().any(Statement::is_transactional_write) {
                session.flight_session.record.note_prepared_write().await;
            }
            let [statement] = &statements[..] else {
                return Ok(Description { parameters: Vec::new(), columns: None });
            };
            let mut declared: Vec<_> = bound.iter().map(Parameter::as_null).collect();
            declared.resize(statement.parameter_count(), Parameter::null(None));
            session.describe(statement, declared).await
        };
        let (description, interrupt) = flight_session.as_statement(scope, work).await?;
        interrupt.end();
        Ok(description)
    }

    pub async fn created(
        &self,
        flight_session: &Arc<FlightSession>,
        client: Client,
        scope: Scope,
    ) -> Result<ActionCreatePreparedStatementResult> {
        let Description { parameters, columns } = match self.describe(flight_session, scope).await {
            // The types of the values may yet settle what the text alone leaves open.
            Err(error)
                if (self.sql.contains("$1") || self.sql.contains('?'))
                    && depends_on_types(&error) =>
            {
                let prepared_statement_handle = self.handle();
                return Ok(ActionCreatePreparedStatementResult {
                    prepared_statement_handle,
                    ..Default::default()
                });
            }
            described => described?,
        };
        let (mut prepared, mut fields) = (self.clone(), Vec::new());
        for (own, number) in parameters.into_iter().filter_map(|it| it.data_type).zip(1..) {
            let described = client.parameter_type(&own);
            prepared.push_own_types(OwnType::of(&own, &described));
            fields.push(Field::new(parameter_name(number), described, true));
        }
        let parameters = Schema::new(fields);
        Ok(ActionCreatePreparedStatementResult {
            prepared_statement_handle: prepared.handle(),
            dataset_schema: schema_bytes(&client_schema(
                &columns.unwrap_or(no_columns()),
                flight_session.arrow_numeric(),
            ))?,
            parameter_schema: schema_bytes(&client_schema(&parameters, Default::default()))?,
        })
    }
}

fn parameter_name(number: usize) -> String {
    format!("${number}")
}

pub fn no_columns() -> Arc<Schema> {
    Arc::new(Schema::empty())
}

fn depends_on_types(error: &Error) -> bool {
    [SqlState::DATATYPE_MISMATCH, SqlState::UNDEFINED_FUNCTION, SqlState::SYNTAX_OR_ACCESS_RULE]
        .contains(&error.state)
}
