//! What a user may do. Whatever is not listed here is for administrators.

use pivotwell_protocol::Result;

use super::statement::Command;
use super::{Session, Statement};

impl Command {
    /// Whether it changes nothing beyond its own session, and writes no file.
    fn is_for_everyone(&self) -> bool {
        use Command::*;
        matches!(self, Query(_) | Explain { .. })
            || matches!(self, Set { .. } | ResetAll | Show(_))
            || matches!(self, Begin | End { .. } | Nothing(_))
            || matches!(self, Declare { .. } | Fetch { .. } | Close(_))
            || matches!(self, CopyOut { .. } | Prepare { .. } | Execute { .. })
            || matches!(self, Deallocate(_) | DiscardAll | Cancel(_))
    }
}

impl Session {
    pub(super) fn authorize(&self, statement: &Statement) -> Result<()> {
        match statement.command.is_for_everyone() {
            true => Ok(()),
            false => self.identity().require_admin("define, change or copy tables"),
        }
    }
}
