//! What a client is told, unasked, while its statement runs.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use pivotwell_protocol::forecast::Forecast;
use pivotwell_protocol::repeats::Warning;
use pivotwell_protocol::{Error, QueryId, SqlState};
use tokio::time::Instant;

use super::{Engine, Session};

/// A statement that is shorter is never looked at.
const TIME_BETWEEN_LOOKS: Duration = Duration::from_millis(500);
/// A forecast is told each time that the query's work has grown by this factor, if so many seconds are left.
const SEVERALFOLD: f64 = 3.0;
const LONG: f64 = 2.0;
/// With so many seconds left it is told once, even if it was expected from the start.
const VERY_LONG: f64 = 30.0;

/// The last query that a statement has sent to the cluster. Clones share it.
#[derive(Clone, Default)]
pub struct LatestQuery(Arc<Mutex<Option<Told>>>, Warnings);

/// Those of a session's queries that its client has not been given.
pub type Warnings = Arc<Mutex<Vec<Warning>>>;

/// What its client has heard of a query.
struct Told {
    query: QueryId,
    growth: Option<f64>,
    parking: Option<Error>,
}

pub struct Notices {
    engine: Arc<Engine>,
    latest: LatestQuery,
    /// Warnings are sent all the same.
    are_wanted: bool,
    look_at: Instant,
}

impl LatestQuery {
    pub fn get(&self) -> Option<QueryId> {
        self.0.lock().as_ref().map(|it| it.query)
    }

    pub fn take_warnings(&self) -> Vec<Error> {
        self.1.lock().drain(..).map(|it| it.to_notice()).collect()
    }

    pub fn follow(&self, owned: &crate::driver::Owned) {
        owned.warnings.get_or_init(|| self.1.clone());
        self.set(owned.term.query);
    }

    pub fn set(&self, query: QueryId) {
        *self.0.lock() = Some(Told { query, growth: None, parking: None });
    }
}

impl Session {
    pub fn take_warnings(&self) -> Vec<Error> {
        self.latest_query.take_warnings()
    }

    pub fn notices(&self) -> Notices {
        Notices {
            engine: self.engine.clone(),
            latest: self.latest_query.clone(),
            are_wanted: self.variables.wants_notices(),
            look_at: Instant::now() + TIME_BETWEEN_LOOKS,
        }
    }
}

impl Notices {
    /// May be dropped at any moment.
    pub async fn next(&mut self) -> Error {
        loop {
            tokio::time::sleep_until(self.look_at).await;
            self.look_at = Instant::now() + TIME_BETWEEN_LOOKS;
            if let Some(notice) = self.due() {
                return notice;
            }
        }
    }

    fn due(&self) -> Option<Error> {
        let mut latest = self.latest.0.lock();
        let (told, driver) = (latest.as_mut()?, &self.engine.driver);
        let owned = driver.terms.get(told.query)?;
        let parking = owned.parking.lock().parked.clone().map(|(_, notice)| notice);
        let before = std::mem::replace(&mut told.parking, parking);
        match &told.parking {
            Some(_) => told.parking.clone().filter(|_| told.parking != before),
            None if owned.hides_rows.load(Relaxed) || !self.are_wanted => None,
            None => told.of_forecast(driver.forecast(told.query)?),
        }
    }
}

impl Told {
    fn of_forecast(&mut self, forecast: Forecast) -> Option<Error> {
        let left = forecast.seconds_left?;
        let has_grown = forecast.growth >= SEVERALFOLD * self.growth.unwrap_or(1.0);
        if !(has_grown && left >= LONG || self.growth.is_none() && left >= VERY_LONG) {
            return None;
        }
        self.growth = Some(forecast.growth);
        let (id, time) = (self.query.0, forecast.time_left()?);
        let because = forecast.reason.map(|it| format!(": {it}")).unwrap_or_default();
        Some(Error::new(SqlState::SUCCESSFUL_COMPLETION, format!("query {id} has {time}{because}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of these forecasts, each a growth and the seconds left, are told.
    fn told<const N: usize>(forecasts: [(f64, f64); N]) -> [bool; N] {
        let mut told = Told { query: QueryId(1), growth: None, parking: None };
        forecasts.map(|(growth, left)| {
            let forecast = Forecast { growth, seconds_left: Some(left), ..Forecast::default() };
            told.of_forecast(forecast).is_some()
        })
    }

    #[test]
    fn a_long_query_is_told_of_each_severalfold_growth() {
        let forecasts = [(1.0, 5.0), (9.0, 0.5), (9.0, 9.0), (20.0, 20.0), (40.0, 40.0)];
        assert_eq!(told(forecasts), [false, false, true, false, true]);
    }

    #[test]
    fn a_very_long_query_is_told_once_although_it_was_expected() {
        assert_eq!(told([(1.0, 600.0), (1.2, 700.0)]), [true, false]);
    }
}
