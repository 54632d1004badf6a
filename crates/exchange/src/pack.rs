//! Packs: outputs that share the rows of other outputs of the same store, and copy none.
//!
//! A pack keeps its *members* alive, so discarding one frees it only when the pack goes too. It takes no
//! room of its own, and its members' runs are evicted like any others.

use std::sync::Arc;

use pivotwell_protocol::{ALL_BUCKETS, Bytes, Layout, Selection, Sink, Size};

use super::store::{OutputStore, StoredOutput};
use super::wire::Request;

/// So many outputs below this size are copied after all, since every reader would visit each for a few rows.
const MANY_SMALL: usize = 8;
const SMALL: Bytes = Bytes::kib(512);

/// Finished outputs, for [`OutputWriter::share`](super::OutputWriter::share).
#[derive(Default)]
pub struct Members {
    pub(super) outputs: Vec<Arc<StoredOutput>>,
    pub(super) size: Size,
}

impl OutputStore {
    /// Takes those outputs out of a request to this store that a writer to `sink` need not copy: all of
    /// their rows are wanted, and lie in the buckets that it would put them in.
    pub(super) fn take_members(&self, request: &mut Request, sink: &Sink) -> Members {
        let (mut members, query) = (Members::default(), request.query);
        let Layout::Hashed(keys) = &sink.layout else { return members };
        let fits = |output: &StoredOutput| {
            let own = output.keys.iter().map(|&key| output.stored.field(key).name().clone());
            (keys.is_empty() || own.eq(keys.iter().map(ToString::to_string)))
                && sink.columns.iter().all(|id| output.schema.index_of(&id.to_string()).is_ok())
        };
        let find = |exchange, &(attempt, rows): &(_, _)| {
            let (output, size) = self.get((query, attempt, exchange))?;
            (size.rows == rows && fits(&output)).then_some((output, size))
        };
        let whole =
            request.parts.iter_mut().filter(|it| it.selection == Selection::Buckets(ALL_BUCKETS));
        let mut whole = Vec::from_iter(whole);
        let found = whole
            .iter()
            .flat_map(|part| part.outputs.iter().filter_map(|it| find(part.exchange, it)));
        let copies_small = found.filter(|(_, size)| size.bytes < SMALL).count() >= MANY_SMALL;
        for part in &mut whole {
            part.outputs.retain(|listed| match find(part.exchange, listed) {
                Some((output, size)) if !copies_small || size.bytes >= SMALL => {
                    members.outputs.extend(output.with_members());
                    members.size += size;
                    false
                }
                _ => true,
            });
        }
        request.parts.retain(|part| !part.outputs.is_empty());
        members
    }
}

impl StoredOutput {
    /// All outputs whose runs have its rows. The last is itself.
    pub(super) fn with_members(self: Arc<Self>) -> impl Iterator<Item = Arc<Self>> {
        self.members.get().cloned().unwrap_or_default().into_iter().chain([self])
    }
}
