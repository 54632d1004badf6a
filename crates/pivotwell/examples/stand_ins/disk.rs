//! A real, empty file store that also claims to have the copies that stand-ins say they have written.
//!
//! So it remembers commits and keeps a replica of the catalog as any worker does.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use pivotwell_filestore::FileStore;
use pivotwell_protocol::{
    Bytes, FileCall, FileId, FileReply, FileRequest, Health, InventoryScope, copy_digest,
};
use pivotwell_transport::flight::FileService;

#[derive(Default)]
pub struct Copies {
    sizes: BTreeMap<FileId, Bytes>,
    digest: u64,
}

impl Copies {
    pub fn add(&mut self, id: FileId, size: Bytes) {
        if self.sizes.insert(id, size).is_none() {
            self.digest = self.digest.wrapping_add(copy_digest(id, size, Health::Good));
        }
    }

    fn remove(&mut self, id: FileId) {
        if let Some(size) = self.sizes.remove(&id) {
            self.digest = self.digest.wrapping_sub(copy_digest(id, size, Health::Good));
        }
    }
}

pub struct PretendedDisk {
    pub store: FileStore,
    pub copies: Arc<Mutex<Copies>>,
}

impl FileService for PretendedDisk {
    fn answer(
        &self,
        FileCall { mut request, .. }: FileCall,
    ) -> BoxStream<'static, (FileReply, bytes::Bytes)> {
        let wants_all =
            matches!(request, FileRequest::Inventory { scope: InventoryScope::All, .. });
        let (copies, disk) = (self.copies.clone(), self.store.mount().id);
        match &mut request {
            FileRequest::Remove { delete, set_aside, .. } => {
                delete.drain(..).chain(set_aside.drain(..)).for_each(|id| copies.lock().remove(id));
            }
            FileRequest::Keep { file, .. } => {
                file.stored.iter().for_each(|stored| copies.lock().add(stored.id, file.size));
                let done = (FileReply::Done, bytes::Bytes::new());
                return futures::stream::iter([done]).boxed();
            }
            _ => {}
        }
        let replies =
            self.store.answer(FileCall { disk, request }).map(move |(mut reply, bytes)| {
                let copies = copies.lock();
                let is_held = |id: &FileId| copies.sizes.contains_key(id);
                match &mut reply {
                    FileReply::Inventory(inventory) => {
                        let asked = inventory.absent.extract_if(.., |id| is_held(id));
                        let named =
                            asked.chain(copies.sizes.keys().copied().take_while(|_| wants_all));
                        inventory
                            .copies
                            .extend(named.map(|id| (id, copies.sizes[&id], Health::Good)));
                        inventory.digest = inventory.digest.wrapping_add(copies.digest);
                    }
                    FileReply::Lacking(files) => files.retain(|id| !is_held(id)),
                    _ => {}
                }
                (reply, bytes)
            });
        replies.boxed()
    }
}
