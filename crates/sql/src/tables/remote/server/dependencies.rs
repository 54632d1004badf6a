//! All that a plan has learned of the catalog, so that it can be used again while that holds.
//!
//! A planning process knows only what it was sent and what it asked. If the same questions get the same
//! answers, it would make the same plan. Asking them again also pins the tables and lists their files.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use pivotwell_catalog::{Directory, Table, Views};
use pivotwell_protocol::{Error, Format, Rows};

use super::super::{Pin, Question, Reply, Scans};
use super::{Sent, TableServer, encode, is_sent};

/// A plan outlasts writes to its stored tables until they have grown or shrunk by one part in so many.
const ROWS_FOR_A_CHANGED_ROW: u64 = 8;

#[derive(Default)]
pub struct Dependencies {
    /// Encoded. `None` stands for a question whose answer cannot be relied on.
    questions: Vec<Option<Vec<u8>>>,
    /// These are weak, so that plans which nobody runs again keep no old versions in memory.
    views: Weak<Views>,
    directory: Weak<Directory>,
    tables: HashMap<String, Weak<Table>>,
    answers: OnceLock<Answers>,
}

#[derive(Clone, Default)]
struct Answers {
    exact: Vec<Bytes>,
    /// Of the stored tables.
    rows: Vec<Rows>,
}

impl Dependencies {
    pub fn note_question(&mut self, question: &Question) {
        let encoded = match question {
            Question::SystemSchemas => return,
            // The same `views` give the same answer.
            Question::View(_) => return,
            Question::Pin(_)
            | Question::Changes
            | Question::Grow(_)
            | Question::GrowUnlisted(_) => postcard::to_stdvec(question).ok(),
            // The filters have this run's keys in them, so all files are asked for.
            Question::Select(tables) => {
                let unfiltered = tables.iter().map(|it| Scans {
                    filters: it.filters.iter().map(|_| Vec::new()).collect(),
                    ..*it
                });
                postcard::to_stdvec(&Question::Select(unfiltered.collect())).ok()
            }
            _ => None,
        };
        self.questions.push(encoded);
    }

    /// The plan is made. `sent` is what its process had by then.
    pub fn note_end(&mut self, sent: &Sent, server: &TableServer) {
        self.views = sent.views.as_ref().map(Arc::downgrade).unwrap_or_default();
        self.directory = sent.directory.as_ref().map(Arc::downgrade).unwrap_or_default();
        self.tables.clone_from(&sent.tables);
        self.tables.retain(|name, _| server.pinned.iter().any(|it| it.name() == name));
        // It pinned twice only if something changed meanwhile. And filters spare the listing of
        // partitions, which is worth more than a plan.
        let is_flat = |format: &Format| matches!(format, Format::Parquet { partitions } if partitions.is_empty());
        if self.tables.len() != server.pinned.len()
            || !server.pinned.iter().all(|it| is_flat(&it.table().definition.format))
        {
            self.questions.push(None);
        }
    }

    /// Whether they still hold. If so, `server`, which must be new, can restore the plan.
    pub async fn hold_for(&self, server: &mut TableServer) -> bool {
        let answers = self.ask_again(server).await;
        answers
            .is_some_and(|answers| self.answers.get_or_init(|| answers.clone()).are_like(&answers))
    }

    async fn ask_again(&self, server: &mut TableServer) -> Option<Answers> {
        let questions = self.questions.iter().map(|it| postcard::from_bytes(it.as_ref()?).ok());
        let questions: Vec<Question> = questions.collect::<Option<_>>()?;
        let (views, directory) = (self.views.upgrade(), self.directory.upgrade());
        let mut then = Sent { views, directory, tables: self.tables.clone() };
        let (mut sent, mut answers) = (then.clone(), Answers::default());
        // Rights are checked before any table is touched.
        server.changes(&mut sent).ok().filter(|_| sent.is_same_as(&then))?;
        for question in questions {
            if let Question::Pin(names) = &question {
                answers.add_pins(server.pin(names, &mut sent).await.ok()?, server)?;
                continue;
            }
            let nobody = Arc::new(|_| Err(Error::internal("no process can evaluate a filter")));
            match server.answer(question, &mut sent, nobody).await {
                Reply::Answer { encoded: Ok(answer), .. } => answers.exact.push(answer),
                _ => return None,
            }
        }
        // The first answers stand for those that the plan was made on, so they must be of the very same versions.
        if self.answers.get().is_some() {
            let stored = server.pinned.iter().filter(|it| it.table().definition.is_stored());
            then.tables.extend(stored.map(|it| (it.name().to_owned(), Arc::downgrade(it.table()))));
        }
        (sent.is_same_as(&then) && server.tables.times_grown() == server.grown_before)
            .then_some(answers)
    }
}

impl Answers {
    /// Of a stored table, a plan rests on the definition. The rows and the statistics decide only its speed.
    fn add_pins(&mut self, pins: Vec<Pin>, server: &TableServer) -> Option<()> {
        for mut pin in pins {
            let Table { id, definition, statistics, analyzed_at, layout_version } =
                &**server.pinned.get(pin.number)?.table();
            if definition.is_stored() {
                self.rows.extend([pin.files.take()?.rows, statistics.rows]);
                self.exact.push(encode(Ok((id, definition, analyzed_at, layout_version))).ok()?);
                pin.table = None;
            }
            self.exact.push(encode(Ok(pin)).ok()?);
        }
        Some(())
    }

    fn are_like(&self, later: &Self) -> bool {
        let is_near =
            |(then, now): (&Rows, &Rows)| then.0.abs_diff(now.0) <= then.0 / ROWS_FOR_A_CHANGED_ROW;
        self.exact == later.exact && self.rows.iter().zip(&later.rows).all(is_near)
    }
}

impl Sent {
    fn is_same_as(&self, other: &Self) -> bool {
        let mut tables = self.tables.iter();
        self.views.as_ref().is_some_and(|it| is_sent(&other.views, it))
            && self.directory.as_ref().is_some_and(|it| is_sent(&other.directory, it))
            && tables.all(|(name, own)| other.tables.get(name).is_some_and(|it| it.ptr_eq(own)))
    }
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::Schema;
    use pivotwell_catalog::{QualifiedName, View};
    use pivotwell_protocol::Identity;

    use super::*;
    use crate::tables::testing::Site;

    #[tokio::test]
    async fn a_plan_that_asked_for_a_view_holds_until_that_is_replaced() {
        let site = Site::new();
        let define = |sql: &str| {
            let view = View::new(sql.into(), sql.into(), Schema::empty().into(), [].into());
            let (id, name) = (view.id.clone(), QualifiedName::new("public", "v"));
            site.tables.catalog().create_view(name, view, [].into(), true).map(|()| id).unwrap()
        };
        let server = || TableServer::new(site.tables.clone(), Identity::trusted("tester"));
        let (id, mut planning, mut sent) = (define("SELECT 1"), server(), Sent::default());
        let mut dependencies = Dependencies::default();
        planning.changes(&mut sent).unwrap();
        dependencies.note_question(&Question::View(id));
        dependencies.note_end(&sent, &planning);
        assert!(dependencies.hold_for(&mut server()).await);
        define("SELECT 2");
        assert!(!dependencies.hold_for(&mut server()).await);
    }
}
