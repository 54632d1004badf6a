//! Goes on with a saved answer, in a session at another coordinator.

use futures::{StreamExt, stream};
use pivotwell_catalog::encoding::SentSchema;
use pivotwell_protocol::{Bookmark, Error, Result, Rows, SqlState};
use std::sync::Arc;
use tokio::sync::Mutex;

use super::{Position, Rest, RestoredReaders, SavedAnswer, lost_answer};
use crate::session::Session;
use crate::session::answer::{Answer, Reader, Source, State, Verb};
use crate::session::history::abandoned;

impl Session {
    /// Takes the answer's query over. Fails only if another try may succeed. Otherwise an answer that
    /// cannot go on gives the error when it is read.
    pub async fn restore_answer(
        &self,
        saved: SavedAnswer,
        readers: &mut RestoredReaders,
    ) -> Result<Answer> {
        let SavedAnswer { schema: SentSchema(schema), verb, copy, turn, reader: id, .. } = saved;
        let reader = match readers.by_id.get(&id) {
            Some(reader) => reader.clone(),
            None => {
                let shared = self.restore_reader(saved.rest, verb, readers).await?;
                let reader = &mut *shared.lock().await;
                (reader.turns, reader.owed, reader.has_lost_current) =
                    (saved.turns, saved.owed, saved.is_on_a_row);
                readers.by_id.insert(id, shared.clone());
                shared.clone()
            }
        };
        Ok(Answer {
            schema,
            verb,
            query: None,
            copy,
            reader,
            turn,
            origin: None,
            interrupt: self.interrupt.clone(),
            follows_effect: false,
        })
    }

    async fn restore_reader(
        &self,
        rest: Rest,
        verb: Verb,
        readers: &mut RestoredReaders,
    ) -> Result<Arc<Mutex<Reader>>> {
        let outcome = match rest {
            Rest::Ended(outcome) => outcome,
            Rest::Rows(batches) => {
                let batches = stream::iter(batches).map(|it| Ok(it.0)).boxed();
                let source = Source::Coordinator(batches, Default::default());
                return Ok(Arc::new(Mutex::new(Reader::new(State::Open { source, record: None }))));
            }
            // Not 40001, on which a program would write again.
            Rest::Lost if matches!(verb, Verb::Change(_)) => {
                let message = "the rows of RETURNING were lost with their coordinator";
                Err(Error::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, message)
                    .with_detail("If the statement was a transaction by itself, it has committed."))
            }
            Rest::Lost => Err(lost_answer("Only that coordinator had them.")),
            Rest::Query(position) => {
                let Position { query, rows, checkpoint, .. } = *position;
                let from = Bookmark { rows: Rows(rows), checkpoint: Some(checkpoint) };
                match self.resume(query, from, true).await {
                    Ok(answer) if answer.query.is_none() => Ok(()),
                    Ok(answer) => {
                        let mut reader = answer.reader.lock().await;
                        // Its cursor or portal has a charge of its own.
                        (reader.taken, reader.charge) = (rows, None);
                        drop(reader);
                        readers.positions.extend(answer.save().await.position().cloned());
                        return Ok(answer.reader);
                    }
                    Err(error) if error.is_catalog_away() || error.is_taken_over() => {
                        return Err(error);
                    }
                    Err(error) if error == abandoned() || is_beyond_resuming(&error) => {
                        Err(lost_answer(&format!("At the next coordinator, {error}.")))
                    }
                    Err(error) => Err(error),
                }
            }
        };
        Ok(Arc::new(Mutex::new(Reader::new(State::Ended(outcome)))))
    }
}

fn is_beyond_resuming(error: &Error) -> bool {
    [SqlState::NOT_IN_PREREQUISITE_STATE, SqlState::UNDEFINED_OBJECT].contains(&error.state)
}
