//! `DoAction`: the calls that have one small reply.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow_flight::sql::{
    ActionBeginTransactionResult, ActionCancelQueryRequest, ActionCancelQueryResult,
    ActionCreatePreparedStatementRequest, ActionEndTransactionRequest, Any, EndTransaction,
    ProstMessageExt,
};
use arrow_flight::{
    Action, CancelFlightInfoRequest, CancelFlightInfoResult, CancelStatus, FlightInfo,
};
use bytes::Bytes;
use pivotwell_protocol::{Error, Result};
use prost::Message;

use super::call::Call;
use super::contract::{INTERRUPT, PROGRESS, Position, REMIND, ResultId, malformed};
use super::flight_session::FlightSession;
use super::options;
use super::pass::Mode;
use super::prepared::Prepared;
use super::service::Service;
use super::transactions::{self, Scope};
use pivotwell_coordinator::session::{Session, remind};

pub const ACTIONS: [(&str, &str); 12] = [
    ("CreatePreparedStatement", "Prepares a statement. Its parameters are $1, $2, or ?."),
    ("ClosePreparedStatement", "Has nothing to free."),
    ("BeginTransaction", "Begins a transaction. A connection has one at a time."),
    ("EndTransaction", "Runs COMMIT or ROLLBACK."),
    ("CancelFlightInfo", "Cancels a query."),
    ("CancelQuery", "Cancels a query, for older clients."),
    ("SetSessionOptions", "Sets or resets variables."),
    ("GetSessionOptions", "Lists the variables."),
    ("CloseSession", "Runs ROLLBACK and DISCARD ALL."),
    (INTERRUPT, "Cancels this connection's latest statement."),
    (PROGRESS, "Tells how far this connection's latest statement is, and its pivots."),
    (REMIND, "Has a ticket's answer wait longer for its reader."),
];

impl Service {
    pub(super) async fn act(&self, Action { r#type, body }: Action) -> Result<Option<Vec<u8>>> {
        let flight_session = &self.flight_session;
        Ok(Some(match &*r#type {
            "CreatePreparedStatement" => {
                let request: ActionCreatePreparedStatementRequest = unpack(body)?;
                let scope = Scope::of(request.transaction_id.as_deref());
                self.note_named(scope);
                let (client, record) = (self.client, &flight_session.record);
                let is_unnamed = matches!(scope, Scope::Unnamed);
                if client.is_adbc() && is_unnamed {
                    transactions::forget_inherited_block(flight_session).await;
                }
                let mut prepared = Prepared::new(&request.query);
                if client.adbc_pass().is_none() {
                    prepared.transaction = request.transaction_id;
                }
                if client.may_omit_transaction() && is_unnamed {
                    prepared.origin = Some(record.handle_origin().await);
                }
                let creating = async {
                    let created = prepared.created(flight_session, client, scope).await?;
                    let left = if is_unnamed { Mode::InBlock } else { Mode::Autocommit };
                    record.leave_mode(client, left).await.map(|()| created)
                };
                pack(&flight_session.failing_in(scope, creating.await).await?)
            }
            "ClosePreparedStatement" => return Ok(None),
            "BeginTransaction" => {
                let transaction_id = transactions::begin(flight_session, self.client).await?;
                pack(&ActionBeginTransactionResult { transaction_id })
            }
            "EndTransaction" => {
                let request: ActionEndTransactionRequest = unpack(body)?;
                let commit = match request.action() {
                    EndTransaction::Unspecified => {
                        return Err(malformed("it asks for neither a commit nor a rollback"));
                    }
                    action => action == EndTransaction::Commit,
                };
                flight_session.note_block_known();
                self.notes.ends_transaction.store(true, Relaxed);
                let call = Call { is_decided: true, ..self.call(Scope::Open, true) };
                let id = &request.transaction_id;
                transactions::end(flight_session, call, id, commit, self.client).await?;
                return Ok(None);
            }
            "CancelFlightInfo" => {
                let request = CancelFlightInfoRequest::decode(body).map_err(malformed)?;
                let status = self.cancel(&request.info.unwrap_or_default()).await?;
                CancelFlightInfoResult::new(status).encode_to_vec()
            }
            "CancelQuery" => {
                let request: ActionCancelQueryRequest = unpack(body)?;
                let info = FlightInfo::decode(request.info).map_err(malformed)?;
                // The two actions number their outcomes alike.
                pack(&ActionCancelQueryResult { result: self.cancel(&info).await? as i32 })
            }
            "SetSessionOptions" => {
                let given = Message::decode(body).map_err(malformed)?;
                self.may_change_session();
                let setting = |session: &mut _| options::set(session, given, self.client.has_pass);
                flight_session.with_session(setting).await?.encode_to_vec()
            }
            "GetSessionOptions" => flight_session.with_session(options::get).await.encode_to_vec(),
            "CloseSession" => {
                self.may_change_session();
                flight_session.with_session(Session::unchain).await;
                // The first may only tell of what an earlier session has lost.
                let _ = run(flight_session, "ROLLBACK").await;
                run(flight_session, "DISCARD ALL").await?;
                options::closed().encode_to_vec()
            }
            INTERRUPT => {
                flight_session.interrupt();
                return Ok(None);
            }
            PROGRESS => {
                serde_json::to_vec(&flight_session.progress().await?).map_err(Error::internal)?
            }
            REMIND => return self.remind(Position::of_ticket(&body)?.result).await.map(|()| None),
            other => return Err(Error::unsupported(format!("the action \"{other}\""))),
        }))
    }

    async fn remind(&self, result: ResultId) -> Result<()> {
        let identity = &self.flight_session.identity;
        self.server.results.find(identity, result).inspect(|delivery| delivery.remind());
        match result {
            ResultId::Query(query) => remind(&self.server.engine, query, identity).await,
            ResultId::Local(_) | ResultId::Committed(_) => Ok(()),
        }
    }

    async fn cancel(&self, info: &FlightInfo) -> Result<CancelStatus> {
        let position = Position::of_ticket(&info.app_metadata)?;
        Ok(match self.server.results.find(&self.flight_session.identity, position.result) {
            Some(delivery) => {
                delivery.interrupt.cancel();
                CancelStatus::Cancelled
            }
            None => CancelStatus::NotCancellable,
        })
    }
}

async fn run(flight_session: &Arc<FlightSession>, sql: &str) -> Result<()> {
    let call = Call { is_decided: true, ..Call::default() };
    flight_session.update(sql.into(), vec![Vec::new()], call).await.map(drop)
}

fn unpack<M: ProstMessageExt>(body: Bytes) -> Result<M> {
    let message = Any::decode(body).map_err(malformed)?.unpack().map_err(malformed)?;
    message.ok_or_else(|| malformed(format!("the action takes {}", M::type_url())))
}

fn pack(message: &impl ProstMessageExt) -> Vec<u8> {
    message.as_any().encode_to_vec()
}
