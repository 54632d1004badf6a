//! Where a row group's pages wait until it is complete.
//!
//! The library leaves a compressed page of the second version in a buffer of its uncompressed size,
//! and reports only the part that is used. So each page is copied into a buffer of its own size.

use bytes::Bytes;
use parquet::column::page_store::{
    InMemoryPageStore, PageKey, PageStore, PageStoreArgs, PageStoreFactory,
};
use parquet::errors::Result;

#[derive(Debug, Default)]
pub(super) struct TightPages(InMemoryPageStore);

impl PageStoreFactory for TightPages {
    fn create(&self, _: &PageStoreArgs<'_>) -> Result<Box<dyn PageStore>> {
        Ok(Box::new(Self::default()))
    }
}

impl PageStore for TightPages {
    fn put(&mut self, page: Bytes) -> Result<PageKey> {
        self.0.put(Bytes::copy_from_slice(&page))
    }

    fn take(&mut self, key: PageKey) -> Result<Bytes> {
        self.0.take(key)
    }

    fn memory_size(&self) -> usize {
        self.0.memory_size()
    }
}
