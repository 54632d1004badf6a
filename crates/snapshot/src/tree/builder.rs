//! Builds a tree from left to right, and takes over whole nodes of an older tree where it can.

use std::collections::{BTreeMap, btree_map};
use std::iter::Peekable;
use std::mem::take;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Node;
use crate::{FileEntry, FileKey};

/// A node has 2 to the power of this many members, on average.
const FAN_OUT_BITS: u32 = 4;

/// How many nodes, from the leaf up, end after the entry with this key.
fn nodes_ending_at(key: FileKey) -> usize {
    let seed = key.added.rotate_left(32) ^ u64::from(key.ordinal);
    (xxh3_64_with_seed(&key.start.to_le_bytes(), seed).trailing_zeros() / FAN_OUT_BITS) as usize
}

pub struct Builder {
    /// What each key is to have from now on, in the order of the keys.
    edits: Peekable<btree_map::IntoIter<FileKey, Option<Arc<FileEntry>>>>,
    /// Of the leaf that has not ended yet.
    entries: Vec<Arc<FileEntry>>,
    /// By height, the nodes whose parent has not ended yet.
    orphans: Vec<Vec<Arc<Node>>>,
}

impl Builder {
    /// The root of the tree that `edits` make of the tree at `root`.
    pub fn edit(root: &Arc<Node>, edits: BTreeMap<FileKey, Option<Arc<FileEntry>>>) -> Arc<Node> {
        let edits = edits.into_iter().peekable();
        let mut builder = Self { edits, entries: Vec::new(), orphans: Vec::new() };
        builder.copy(root);
        builder.add_new(|_| true);
        builder.finish()
    }

    /// Adds the entries of `node`, with the edits up to its last key.
    fn copy(&mut self, node: &Arc<Node>) {
        let is_unedited = self.edits.peek().is_none_or(|(key, _)| *key > node.last);
        let begins_here =
            self.entries.is_empty() && self.orphans.iter().take(node.height).all(Vec::is_empty);
        if is_unedited && begins_here && nodes_ending_at(node.last) > node.height {
            return self.add_node(node.clone());
        }
        node.children.iter().for_each(|child| self.copy(child));
        for entry in &node.entries {
            let key = entry.key();
            self.add_new(|new| new < key);
            match self.edits.next_if(|edit| edit.0 == key) {
                None => self.add_entry(entry.clone()),
                Some((_, Some(replacement))) => self.add_entry(replacement),
                Some((_, None)) => {}
            }
        }
    }

    /// Takes the next edits for as long as their keys are due. The old tree has none of those keys.
    fn add_new(&mut self, is_due: impl Fn(FileKey) -> bool) {
        while let Some((_, entry)) = self.edits.next_if(|edit| is_due(edit.0)) {
            entry.into_iter().for_each(|entry| self.add_entry(entry));
        }
    }

    fn add_entry(&mut self, entry: Arc<FileEntry>) {
        let ends_leaf = nodes_ending_at(entry.key()) > 0;
        self.entries.push(entry);
        if ends_leaf {
            let leaf = Node::leaf(take(&mut self.entries));
            self.add_node(Arc::new(leaf));
        }
    }

    fn add_node(&mut self, node: Arc<Node>) {
        let (height, ending) = (node.height, nodes_ending_at(node.last));
        self.orphans.resize_with(self.orphans.len().max(height + 1), Vec::new);
        self.orphans[height].push(node);
        if ending > height + 1 {
            let parent = Node::branch(take(&mut self.orphans[height]), height + 1);
            self.add_node(Arc::new(parent));
        }
    }

    /// Ends the nodes along the right edge.
    fn finish(self) -> Arc<Node> {
        let mut last = (!self.entries.is_empty()).then(|| Arc::new(Node::leaf(self.entries)));
        for (height, mut nodes) in self.orphans.into_iter().enumerate() {
            nodes.extend(last);
            last = (!nodes.is_empty()).then(|| Arc::new(Node::branch(nodes, height + 1)));
        }
        let mut root = last.unwrap_or_default();
        while let [only] = &*root.children {
            root = only.clone();
        }
        root
    }
}
