//! Builds a filter in parts. Every kind of filter is the bitwise OR of those of any parts of its keys, so
//! each task that waits for it takes some keys, and merges their bits into the same words.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};

use datafusion::common::Result;
use pivotwell_runtime::prefetch::prefetch;

use crate::join::Crew;

/// About a millisecond of work.
const CHUNKS_A_PART: usize = 8;
/// A word is fetched while so many others are set.
const AHEAD: usize = 16;

pub(super) trait Word: Default + Send + Sync + 'static {
    type Bits: Copy;
    fn merge(&self, bits: Self::Bits, is_shared: bool);
    fn into_bits(self) -> Self::Bits;
}

macro_rules! words {
    ($($atomic:ty: $bits:ty),*) => {$(
        impl Word for $atomic {
            type Bits = $bits;

            #[inline(always)]
            fn merge(&self, bits: $bits, is_shared: bool) {
                match is_shared {
                    true => _ = self.fetch_or(bits, Relaxed),
                    false => self.store(self.load(Relaxed) | bits, Relaxed),
                }
            }

            fn into_bits(self) -> $bits {
                self.into_inner()
            }
        }
    )*};
}
words!(AtomicU8: u8, AtomicU64: u64);

/// The words of a filter that is being built.
pub(super) struct Words<W> {
    words: Vec<W>,
    /// Several threads may be merging bits into them.
    is_shared: bool,
}

impl<W: Word> Words<W> {
    /// For each of the `items`, `find` says which word gets which bits.
    #[inline(always)]
    pub fn merge<T: Copy>(&self, items: &[T], find: impl Fn(T) -> (usize, W::Bits)) {
        for (position, &item) in items.iter().enumerate() {
            if let Some(&later) = items.get(position + AHEAD) {
                prefetch(&self.words, find(later).0);
            }
            let (word, bits) = find(item);
            self.words[word].merge(bits, self.is_shared);
        }
    }
}

impl Words<AtomicU8> {
    pub fn set_bits(&self, places: &[u32]) {
        self.merge(places, |place| (place as usize / 8, 1 << (place % 8)));
    }
}

/// So many `words`, into which `insert` has merged the bits of each of the `chunks`.
pub(super) async fn in_parts<W: Word, C: Send + Sync + 'static>(
    words: usize,
    chunks: &Arc<[C]>,
    crew: Option<&Crew>,
    insert: impl Fn(&C, &Words<W>) -> Result<()> + Send + Sync + 'static,
) -> Result<Vec<W::Bits>> {
    let parts = chunks.len().div_ceil(CHUNKS_A_PART);
    let words = std::iter::repeat_with(W::default).take(words).collect();
    let all = Arc::new(Words { words, is_shared: crew.is_some() && parts > 1 });
    // A helper may hold on to its job for a moment after the last part, but not to the words.
    let (words, chunks) = (Arc::downgrade(&all), chunks.clone());
    let work = move |part: usize| {
        let Some(words) = words.upgrade() else { return Ok(()) };
        let mut own = chunks.iter().skip(part * CHUNKS_A_PART).take(CHUNKS_A_PART);
        own.try_for_each(|chunk| insert(chunk, &words))
    };
    crew.unwrap_or(&Crew::default()).map(parts, work).await.into_iter().collect::<Result<()>>()?;
    let all = Arc::into_inner(all).ok_or_else(|| {
        datafusion::common::internal_datafusion_err!("a filter is still being built")
    })?;
    Ok(all.words.into_iter().map(W::into_bits).collect())
}
