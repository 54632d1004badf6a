//! The names of backups, and of their files.

use std::fmt;

use chrono::{DateTime, NaiveDateTime, SubsecRound, Utc};
use pivotwell_protocol::FileId;

const TIME: &str = "%Y%m%dT%H%M%SZ";

/// Such as `000012-20260304T150600Z-9f3a61c2`. Numbers order backups, since clocks can be set back. Two
/// share a number only if they began together.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BackupName {
    number: u64,
    /// The backup has all that was confirmed by then.
    pub began: DateTime<Utc>,
    random: u32,
}

/// Of a stored file, with the backup that has copied it.
pub struct FileName<'a>(pub &'a BackupName, pub FileId);

impl BackupName {
    pub(super) fn after(last: Option<&Self>) -> Self {
        let number = last.map_or(0, |it| it.number).saturating_add(1);
        Self { number, began: Utc::now().trunc_subsecs(0), random: rand::random() }
    }

    pub(super) fn parse(text: &str) -> Option<Self> {
        let mut parts = text.split('-');
        let name = Self {
            number: parts.next()?.parse().ok()?,
            began: NaiveDateTime::parse_from_str(parts.next()?, TIME).ok()?.and_utc(),
            random: u32::from_str_radix(parts.next()?, 16).ok()?,
        };
        (name.to_string() == text).then_some(name)
    }
}

impl FileName<'_> {
    pub fn parse(text: &str) -> Option<(BackupName, FileId)> {
        let text = text.strip_suffix(".parquet")?;
        let (end, _) = text.match_indices('-').nth(2)?;
        Some((BackupName::parse(&text[..end])?, text[end + 1..].parse().ok()?))
    }
}

impl fmt::Display for BackupName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:06}-{}-{:08x}", self.number, self.began.format(TIME), self.random)
    }
}

impl fmt::Display for FileName<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}.parquet", self.0, self.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_ours_only_if_we_would_write_it_so() {
        let (name, id) = (BackupName::after(None), FileId { part: 7, ..FileId::default() });
        let file = FileName(&name, id).to_string();
        assert_eq!(FileName::parse(&file), Some((name.clone(), id)));
        for other in [format!("0{file}"), format!("{file}.parquet"), format!("{name}.parquet")] {
            assert_eq!(FileName::parse(&other), None, "{other}");
        }
    }
}
