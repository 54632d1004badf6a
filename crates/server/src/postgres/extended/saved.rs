//! Prepared statements and portals, as another coordinator needs them.

use std::sync::Arc;

use parking_lot::Mutex;
use pgwire::api::Type;
use pivotwell_coordinator::session::{Parameter, RestoredReaders, SavedAnswer};
use pivotwell_protocol::Result;
use serde::{Deserialize, Serialize};

use super::{Connection, Portal, PortalState, Prepared, Promise, Told, counts};

#[derive(Serialize, Deserialize)]
pub struct SavedStatement {
    name: String,
    sql: Arc<str>,
    parameter_oids: Vec<u32>,
    are_settled: Vec<bool>,
    told: Told,
    bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub struct SavedPortal {
    name: String,
    state: SavedPortalState,
    format_codes: Vec<i16>,
    told: Option<Told>,
    since: u64,
}

#[derive(Serialize, Deserialize)]
enum SavedPortalState {
    Empty,
    Bound(Arc<str>, Vec<Parameter>),
    Open(Box<SavedAnswer>),
    Done(String),
    Spent,
}

impl SavedPortal {
    pub fn answer(&mut self) -> Option<&mut SavedAnswer> {
        if let SavedPortalState::Open(answer) = &mut self.state { Some(answer) } else { None }
    }
}

impl Prepared {
    /// Changes whenever what is saved of it does.
    pub fn version(&self) -> u64 {
        self.promise.0.lock().1
    }

    pub fn save(&self, name: &str) -> SavedStatement {
        SavedStatement {
            name: name.into(),
            sql: self.sql.clone(),
            parameter_oids: self.parameters.iter().map(Type::oid).collect(),
            are_settled: self.are_settled.clone(),
            told: self.promise.0.lock().0.clone(),
            bytes: self.bytes,
        }
    }
}

impl Portal {
    pub async fn save(&self, name: &str) -> SavedPortal {
        let state = match &self.state {
            PortalState::Empty => SavedPortalState::Empty,
            PortalState::Bound(_, values) => {
                SavedPortalState::Bound(self.sql.clone(), values.clone())
            }
            PortalState::Open(answer) => SavedPortalState::Open(answer.save().await.into()),
            PortalState::Done(tag) => SavedPortalState::Done(tag.clone()),
            PortalState::Spent => SavedPortalState::Spent,
        };
        let told = self.promise.as_ref().map(|it| it.0.lock().0.clone());
        SavedPortal {
            name: name.into(),
            state,
            format_codes: self.format_codes.clone(),
            told,
            since: self.since,
        }
    }
}

impl Connection {
    pub(in crate::postgres) async fn restore_statement(
        &mut self,
        saved: SavedStatement,
        version: u64,
    ) -> Result<()> {
        let SavedStatement { name, sql, parameter_oids, are_settled, told, bytes } = saved;
        let parameters =
            parameter_oids.into_iter().map(|it| Type::from_oid(it).unwrap_or(Type::UNKNOWN));
        let prepared = Prepared {
            parameters: parameters.collect(),
            statement: self.session.parse(&sql).await?.pop(),
            sql,
            are_settled,
            promise: Promise(Arc::new(Mutex::new((told, version)))),
            bytes,
            _charge: counts(&name, bytes)
                .then(|| self.session.charge_moved_statement(bytes))
                .transpose()?,
        };
        self.prepared.insert(name, prepared);
        Ok(())
    }

    pub(in crate::postgres) async fn restore_portal(
        &mut self,
        saved: SavedPortal,
        readers: &mut RestoredReaders,
    ) -> Result<()> {
        let SavedPortal { name, state, format_codes, told, since } = saved;
        let (state, sql) = match state {
            SavedPortalState::Empty => (PortalState::Empty, Arc::default()),
            SavedPortalState::Bound(sql, values) => {
                let statement = self.session.parse(&sql).await?.pop();
                (statement.map_or(PortalState::Empty, |it| PortalState::Bound(it, values)), sql)
            }
            SavedPortalState::Open(answer) => (
                PortalState::Open(self.session.restore_answer(*answer, readers).await?),
                Arc::default(),
            ),
            SavedPortalState::Done(tag) => (PortalState::Done(tag), Arc::default()),
            SavedPortalState::Spent => (PortalState::Spent, Arc::default()),
        };
        let _charge = counts(&name, 0).then(|| self.session.charge_moved_cursor()).transpose()?;
        self.portals.insert(
            name,
            Portal { state, sql, format_codes, promise: told.map(Promise::new), since, _charge },
        );
        Ok(())
    }
}
