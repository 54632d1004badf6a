//! The views in a planning process. It asks for those that its statements name, so that no statement
//! pays for the number or the size of the others.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use pivotwell_catalog::{Reads, View, Views, encoding};
use pivotwell_protocol::Result;
use serde::{Deserialize, Serialize};

use super::{Question, RemoteTables};

/// Past this many bytes of views, a process forgets them all.
const MOST_KEPT_BYTES: usize = 4 << 20;
/// What an entry takes besides its encoding.
const ENTRY_BYTES: usize = 256;

/// What `pg_catalog` shows of a view, but for its text.
#[derive(Serialize, Deserialize)]
pub struct ViewOutline {
    pub owner: String,
    #[serde(with = "encoding::schema")]
    pub schema: SchemaRef,
    pub reads: Reads,
}

pub type ViewOutlines = BTreeMap<String, ViewOutline>;

/// All of it is of the moment of the last [`Changes`](super::Changes).
#[derive(Default)]
pub(super) struct KnownViews {
    /// `None` for a name that is no view's.
    by_name: HashMap<String, Option<Arc<View>>>,
    bytes: usize,
    outlines: Option<Arc<ViewOutlines>>,
}

impl RemoteTables {
    pub fn view(&self, name: &str) -> Result<Option<Arc<View>>> {
        if let Some(known) = self.0.views.lock().by_name.get(name) {
            return Ok(known.clone());
        }
        let view: Option<Arc<View>> = self.ask(Question::View(name.into()))?;
        let mut known = self.0.views.lock();
        if known.bytes > MOST_KEPT_BYTES {
            (known.by_name, known.bytes) = Default::default();
        }
        known.bytes +=
            ENTRY_BYTES + postcard::experimental::serialized_size(&(name, &view)).unwrap_or(0);
        known.by_name.insert(name.into(), view.clone());
        Ok(view)
    }

    pub fn view_outlines(&self) -> Result<Arc<ViewOutlines>> {
        if let Some(known) = &self.0.views.lock().outlines {
            return Ok(known.clone());
        }
        let outlines = self.ask(Question::ViewOutlines)?;
        Ok(self.0.views.lock().outlines.insert(outlines).clone())
    }

    /// In a transaction that is repeatable, the views that were made, changed or dropped since its
    /// snapshot.
    pub fn views_changed_in_transaction(&self) -> BTreeSet<String> {
        self.0.changed_in_transaction.lock().clone()
    }
}

pub(super) fn outlines(views: &Views) -> ViewOutlines {
    let outline = |View { owner, schema, reads, .. }: &View| ViewOutline {
        owner: owner.clone(),
        schema: schema.clone(),
        reads: reads.clone(),
    };
    views.iter().map(|(name, view)| (name.clone(), outline(view))).collect()
}

/// The names that stand for another query `now`.
pub(super) fn changed(then: &Arc<Views>, now: &Arc<Views>) -> BTreeSet<String> {
    if Arc::ptr_eq(then, now) {
        return BTreeSet::new();
    }
    let differs = |name: &&String| {
        let [was, is] = [then, now].map(|views| views.get(*name).map(|view| &view.query));
        was != is
    };
    then.keys().chain(now.keys()).filter(differs).cloned().collect()
}
