//! The views in a planning process. It asks for those that its statements name, so that no statement
//! pays for the number or the size of the others.

use std::collections::{BTreeMap, HashMap};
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
    #[serde(with = "encoding::schema")]
    pub schema: SchemaRef,
    pub reads: Reads,
}

/// By [`View::id`].
pub type ViewOutlines = BTreeMap<String, ViewOutline>;

/// All of it is of the moment of the last [`Changes`](super::Changes).
#[derive(Default)]
pub(super) struct KnownViews {
    by_id: HashMap<String, Option<Arc<View>>>,
    bytes: usize,
    outlines: Option<Arc<ViewOutlines>>,
}

impl RemoteTables {
    /// The one with this [`View::id`], which the directory gives.
    pub fn view(&self, id: &str) -> Result<Option<Arc<View>>> {
        if let Some(known) = self.0.views.lock().by_id.get(id) {
            return Ok(known.clone());
        }
        let view: Option<Arc<View>> = self.ask(Question::View(id.into()))?;
        let mut known = self.0.views.lock();
        if known.bytes > MOST_KEPT_BYTES {
            (known.by_id, known.bytes) = Default::default();
        }
        known.bytes +=
            ENTRY_BYTES + postcard::experimental::serialized_size(&(id, &view)).unwrap_or(0);
        known.by_id.insert(id.into(), view.clone());
        Ok(view)
    }

    pub fn view_outlines(&self) -> Result<Arc<ViewOutlines>> {
        if let Some(known) = &self.0.views.lock().outlines {
            return Ok(known.clone());
        }
        let outlines = self.ask(Question::ViewOutlines)?;
        Ok(self.0.views.lock().outlines.insert(outlines).clone())
    }
}

pub(super) fn outlines(views: &Views) -> ViewOutlines {
    let outline = |View { schema, reads, .. }: &View| ViewOutline {
        schema: schema.clone(),
        reads: reads.clone(),
    };
    views.iter().map(|(id, view)| (id.clone(), outline(view))).collect()
}
