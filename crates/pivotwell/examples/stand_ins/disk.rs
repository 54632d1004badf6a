//! A real, empty file store that also claims to have the copies of an inventory.
//!
//! So it remembers commits and keeps a replica of the catalog as any worker does.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::stream::BoxStream;
use itertools::Itertools;
use pivotwell_filestore::FileStore;
use pivotwell_protocol::{
    Bytes, DiskId, FileCall, FileId, FileReply, FileRequest, Health, InventoryScope, copy_digest,
};
use pivotwell_transport::flight::FileService;

#[derive(Default)]
pub struct Copies {
    sizes: BTreeMap<FileId, Bytes>,
    digest: u64,
}

/// Reads what `fill_catalog` has written.
pub fn read_inventory(path: &Path) -> Result<BTreeMap<DiskId, Copies>> {
    let mut disks = BTreeMap::<_, Copies>::new();
    for line in BufReader::new(std::fs::File::open(path)?).lines() {
        let line = line?;
        let (disk, id, size) = line.split(' ').collect_tuple().context("a line of three words")?;
        let (id, size) = (id.parse().ok().context("a file's id")?, Bytes(size.parse()?));
        let copies = disks.entry(DiskId(disk.parse()?)).or_default();
        copies.sizes.insert(id, size);
        copies.digest = copies.digest.wrapping_add(copy_digest(id, size, Health::Good));
    }
    Ok(disks)
}

pub struct PretendedDisk {
    pub store: FileStore,
    pub copies: Arc<Copies>,
}

impl FileService for PretendedDisk {
    fn answer(
        &self,
        FileCall { request, .. }: FileCall,
    ) -> BoxStream<'static, (FileReply, bytes::Bytes)> {
        let wants_all =
            matches!(request, FileRequest::Inventory { scope: InventoryScope::All, .. });
        let (copies, disk) = (self.copies.clone(), self.store.mount().id);
        let replies =
            self.store.answer(FileCall { disk, request }).map(move |(mut reply, bytes)| {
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
