//! The ids by which a worker's folder and a catalog know that they belong together.
//!
//! A catalog takes a new one whenever it goes on from a copy, or without a proof. So the folders of a
//! trial never have the id of the cluster that it was made from.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterIds {
    pub current: String,
    /// The catalog takes over the folders that have these. The latest is first.
    pub former: Vec<String>,
}

impl ClusterIds {
    /// The length of an id.
    pub const CHARACTERS: usize = 36;
    /// So many of them tell it from any other. A worker's disk may have damaged the rest.
    pub const TELLING_CHARACTERS: usize = 28;

    pub fn all(&self) -> impl Iterator<Item = &String> {
        std::iter::once(&self.current).chain(&self.former)
    }

    /// `noted` is what a folder has.
    pub fn include(&self, noted: &str) -> bool {
        self.all().any(|id| is_same(noted, id))
    }

    pub fn is_current(&self, noted: &str) -> bool {
        is_same(noted, &self.current)
    }
}

impl From<&str> for ClusterIds {
    fn from(id: &str) -> Self {
        Self { current: id.to_owned(), former: Vec::new() }
    }
}

fn is_same(noted: &str, id: &str) -> bool {
    let alike = noted.chars().zip(id.chars()).filter(|(one, other)| one == other);
    noted == id || alike.count() >= ClusterIds::TELLING_CHARACTERS
}
