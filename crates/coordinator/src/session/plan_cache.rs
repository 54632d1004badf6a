//! Prepared plans: a lookup that comes again and again with other keys needs no sandbox.
//!
//! A plan is found by all that its session would tell a sandbox, but for the keys and the time. It is
//! used only while its [dependencies](pivotwell_sql::tables::remote::Dependencies) hold: the rights, the
//! views and each table's version, apart from a stored one's rows. Whatever is doubtful is planned as if there were no cache, so errors
//! come only from there.

mod pattern;
mod plan;

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use chrono::DateTime;
use datafusion::execution::cache::lru_queue::LruQueue;
use parking_lot::Mutex;
use pivotwell_dialect::StartTimes;
use pivotwell_sql::lower::Lowered;
use pivotwell_sql::tables::remote::TableServer;

pub use self::pattern::{MOST_KEYS, Pattern};
pub use self::plan::PreparedPlan;
use super::Statement;
use super::jobs::Inputs;
use super::pg_catalog::Viewer;
use super::statement::{Command, Place};
use super::variables::Shortcut;

const MOST_PATTERNS: usize = 4096;
/// Of a statement's text together with its session's settings.
const LONGEST_NAME: usize = 6 << 10;
/// Preparing takes two plans, so it waits for this many runs. The wait doubles each time that it has not
/// paid, as for a table that changes all the time.
const RUNS_BEFORE_PREPARING: u64 = 3;
const USES_THAT_PAY: u64 = 4;

/// All that an entry is found by, encoded.
type Name = Arc<[u8]>;

pub struct PlanCache {
    parsed: Mutex<LruQueue<Name, Statement>>,
    plans: Mutex<LruQueue<Name, Arc<Mutex<Entry>>>>,
}

#[derive(Default)]
struct Entry {
    plan: Option<Arc<PreparedPlan>>,
    /// Since it was last prepared or dropped.
    runs: u64,
    vain_tries: u32,
}

pub enum Found<'a> {
    Nothing,
    Unknown(Unknown),
    Due(Due, Pattern<'a>),
    Hit(Hit),
}

/// A statement that has run as a lookup often enough to have its plan prepared now.
pub struct Due(Arc<Mutex<Entry>>);

/// A statement that has a prepared plan.
pub struct Hit {
    entry: Arc<Mutex<Entry>>,
    plan: Arc<PreparedPlan>,
    keys: Vec<i64>,
}

/// A statement with keys that has not run as a lookup yet.
pub struct Unknown(Name);

impl Default for PlanCache {
    fn default() -> Self {
        Self { parsed: LruQueue::new().into(), plans: LruQueue::new().into() }
    }
}

impl PlanCache {
    /// What a sandbox would make of `sql`, if it has parsed the same with other keys.
    pub fn parsed(&self, sql: &str) -> Option<Statement> {
        let name = name_of(&Pattern::of(sql, &[])?)?;
        let mut statement = self.parsed.lock().get(&name)?.clone();
        statement.text = trimmed(sql).into();
        Some(statement)
    }

    pub fn note_parsed(&self, sql: &str, statements: &[Statement]) {
        if let [statement] = statements
            && statement.command == Command::Query(Place::Cluster)
            && *statement.text == *trimmed(sql)
            && let Some(name) = Pattern::of(sql, &[]).and_then(|it| name_of(&it))
        {
            put(&mut self.parsed.lock(), name, statement.clone());
        }
    }

    /// A query that `is_repeatable` is held to a snapshot, or notes its files for one.
    pub fn find<'a>(&self, inputs: &'a Inputs, is_repeatable: bool) -> Found<'a> {
        let Inputs { statement, parameters, viewer } = inputs;
        let mode = viewer.variables.plan_cache;
        // Whoever changes a setting wants to see what the planner makes of this very query.
        let is_ordinary = mode.or(viewer.variables.settings.are_ordinary())
            && statement.command == Command::Query(Place::Cluster)
            && !is_repeatable
            && !statement.may_act;
        let named = is_ordinary
            .then(|| Pattern::of(&statement.text, parameters))
            .flatten()
            .and_then(|pattern| {
                Some((
                    name_of(&(&pattern, without_text(statement), of_any_session(viewer)))?,
                    pattern,
                ))
            });
        let Some((name, pattern)) = named else { return Found::Nothing };
        let known = self.plans.lock().get(&name).cloned();
        let entry = match known {
            Some(entry) => entry,
            None if mode == Shortcut::On => {
                let entry = Arc::<Mutex<Entry>>::default();
                put(&mut self.plans.lock(), name, entry.clone());
                entry
            }
            None => return Found::Unknown(Unknown(name)),
        };
        let is_due = entry.lock().count_run();
        let plan = entry.lock().plan.clone();
        match plan {
            Some(plan) => Found::Hit(Hit { entry, plan, keys: pattern.keys }),
            None if mode.or(is_due) => Found::Due(Due(entry), pattern),
            None => Found::Nothing,
        }
    }

    /// Only lookups are prepared. Any other query gains more by the statistics of its own keys.
    pub fn note_lookup(&self, Unknown(name): Unknown) {
        put(&mut self.plans.lock(), name, Arc::default());
    }
}

impl Entry {
    /// Says whether this run is to prepare the plan.
    fn count_run(&mut self) -> bool {
        self.runs += 1;
        if self.plan.is_some() && self.runs >= USES_THAT_PAY {
            self.vain_tries = 0;
        }
        let is_due = self.plan.is_none() && self.runs >= RUNS_BEFORE_PREPARING << self.vain_tries;
        if is_due {
            (self.runs, self.vain_tries) = (0, (self.vain_tries + 1).min(10));
        }
        is_due
    }
}

impl Due {
    pub fn keep(self, plan: PreparedPlan, keys: Vec<i64>) -> Hit {
        let plan = self.0.lock().plan.insert(Arc::new(plan)).clone();
        Hit { entry: self.0, plan, keys }
    }
}

impl Hit {
    /// The query and its columns. `None` if it must be planned after all. It waits for the catalog.
    pub async fn bind(self, tables: &mut TableServer) -> Option<(Lowered, SchemaRef)> {
        let lowered = self.plan.bind(&self.keys, tables).await;
        if lowered.is_none() {
            let mut entry = self.entry.lock();
            (entry.plan, entry.runs) = (None, 0);
        }
        Some((lowered?, self.plan.columns.clone()))
    }
}

/// A plan that reads any of what is left out here is not kept.
fn of_any_session(viewer: &Viewer) -> Viewer {
    let times = StartTimes { transaction: DateTime::UNIX_EPOCH, statement: DateTime::UNIX_EPOCH };
    let mut viewer = Viewer { pid: 0, cursors: Vec::new(), times, ..viewer.clone() };
    if !viewer.actor().has_temporary_relations {
        viewer.temporary_schema.clear();
    }
    viewer
}

fn without_text(statement: &Statement) -> Statement {
    let mut statement = statement.clone().unlocated();
    statement.text = "".into();
    statement
}

fn trimmed(sql: &str) -> &str {
    sql.trim().trim_end_matches(';').trim_end()
}

fn name_of(parts: &impl serde::Serialize) -> Option<Name> {
    postcard::to_stdvec(parts).ok().filter(|it| it.len() <= LONGEST_NAME).map(Arc::from)
}

fn put<T>(all: &mut LruQueue<Name, T>, name: Name, value: T) {
    if all.len() >= MOST_PATTERNS {
        all.pop();
    }
    all.put(name, value);
}
