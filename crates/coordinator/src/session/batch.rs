//! Runs a driver's batch, which repeats one `INSERT … VALUES (…)` with other parameters, as one write.

use pivotwell_protocol::{Error, Result};

use super::{Parameter, Session, Statement};

/// Of one write. Each is planned as a constant, so this bounds the time and memory of planning.
pub const MOST_BATCHED_PARAMETERS: usize = 16_000;

/// The statement of a batch that failed. Those before it have run.
pub struct BatchError {
    pub position: usize,
    pub error: Error,
}

impl Session {
    /// Runs a statement that [can be batched](Statement::can_be_batched) once for each of the `rows`, and
    /// leaves the commit to [`Self::conclude`].
    pub async fn execute_batch(
        &mut self,
        statement: &Statement,
        rows: &[Vec<Parameter>],
    ) -> Result<(), BatchError> {
        self.activity.note_statement(&statement.text);
        let (mut position, mut most) =
            (0, MOST_BATCHED_PARAMETERS.div_ceil(statement.parameter_count()));
        while position < rows.len() {
            let some = &rows[position..rows.len().min(position + most)];
            let mut together = statement.clone();
            together.batched_rows = Some(some.len());
            let own = some.iter().flat_map(|row| row.iter().take(statement.parameter_count()));
            let running = Box::pin(self.run_and_commit(&together, own.cloned().collect(), false));
            match running.await {
                Ok(_) => position += some.len(),
                // A write that fails changes nothing, so halving finds the first row that is at fault.
                Err(error) if some.len() > 1 && may_be_of_one_row(&error) => most = some.len() / 2,
                Err(error) => {
                    self.fail().await;
                    return Err(BatchError { position, error: statement.locate(error) });
                }
            }
        }
        self.note_state();
        Ok(())
    }
}

/// By the class of its SQLSTATE: a value, a constraint, a type, or the size of the statement.
fn may_be_of_one_row(error: &Error) -> bool {
    ["0A", "22", "23", "42", "54"].iter().any(|class| error.state.as_str().starts_with(class))
}
